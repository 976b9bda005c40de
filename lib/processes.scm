;;; Selective receive and waiting. The primitives are in src/builtins/processes/receive.cpp.

;; (recv (pattern [(where test)] body ...) ... [(after seconds body ...)])
;; Removes the oldest message that matches a clause and evaluates that clause's body. Waits for one,
;; at most `seconds` if there is an `after` clause. (recv) returns the next message.
(define-syntax recv
  (syntax-rules (after)
    ((_) (%receive-message))
    ((_ (after seconds body ...))
     (begin (sleep seconds) (let () body ...)))
    ((_ clause ... (after seconds body ...))
     (%scan-mailbox (%make-deadline seconds) (let () body ...) clause ...))
    ((_ (pattern body ...))
     (%receive-with-clause pattern body ...))
    ((_ clause ...)
     (%scan-mailbox #f #f clause ...))))

;; A variable accepts the oldest message, which then needs no mailbox entry. The inner macro
;; matches its argument only if `pattern` is an identifier.
(define-syntax %receive-with-clause
  (syntax-rules (where)
    ((_ pattern (where test) body ...) (%scan-mailbox #f #f (pattern (where test) body ...)))
    ((_ (first . rest) body ...) (%scan-mailbox #f #f ((first . rest) body ...)))
    ((_ #(element ...) body ...) (%scan-mailbox #f #f (#(element ...) body ...)))
    ((_ pattern body ...)
     (let-syntax ((select-form (syntax-rules ()
                                 ((_ pattern for-variable for-literal) for-variable)
                                 ((_ other for-variable for-literal) for-literal))))
       (select-form (any)
                    (match (%receive-message) (pattern (let () body ...)))
                    (%scan-mailbox #f #f (pattern body ...)))))))

;; Examined messages form a list in the heap. The position is a local variable, so a guard may
;; itself block, and a migrated process continues its scan.
(define-syntax %scan-mailbox
  (syntax-rules ()
    ((_ deadline-expression on-timeout clause ...)
     (let ((deadline deadline-expression))
       (let scan ((previous #f))
         (let* ((next (and previous (cdr previous)))
                (entry (if (pair? next) next (%next-mailbox-entry previous deadline))))
           (if entry
               (%match-message (car entry) (%remove-mailbox-entry! previous entry) (scan entry)
                               (clause ...) ())
               on-timeout)))))))

;; Inserts `accept` before the body of each clause.
(define-syntax %match-message
  (syntax-rules (where)
    ((_ message accept reject () (converted ...))
     (match message converted ... (_ reject)))
    ((_ message accept reject ((pattern (where test) body ...) clause ...) (converted ...))
     (%match-message message accept reject (clause ...)
                     (converted ... (pattern (where test) accept (let () body ...)))))
    ((_ message accept reject ((pattern body ...) clause ...) (converted ...))
     (%match-message message accept reject (clause ...)
                     (converted ... (pattern accept (let () body ...)))))))

;; Suspends the calling process for `seconds`.
(define (sleep seconds)
  (%sleep-until (%make-deadline seconds)))

;; (spawn-daemon [node] thunk)
;; As `spawn`, on a server. The process and its descendants outlive the client and write to the
;; node's log. Raises if `thunk` reaches a cell or port whose home is a client.
(define spawn-daemon
  (case-lambda
    ((thunk)
     (let ((servers (remove %ephemeral-node? (nodes))))
       (spawn-daemon (if (or (null? servers) (memq (current-node) servers))
                         (current-node)
                         (list-ref servers (hash (make-ref) (length servers))))
                     thunk)))
    ((node thunk) (%spawn-checked-daemon node thunk))))

;;; Start a process with the views of its parent; see view_transfer.h.
(define (%call-with-views views seed thunk)
  (%install-views! views)
  (if seed (%call-seeded seed thunk) (thunk)))

(define (%apply-with-views views procedure arguments)
  (%install-views! views)
  (apply procedure arguments))

;;; Stored code may name these.
(define (%call-checked checks seed thunk) (%call-with-views '() seed thunk))
(define (%install-cell-checks! checks) #f)
(define (%list-outdated-boxes boxes checked-keys caller-pid) '())

(define (%spawn-checked-daemon node thunk)
  (%check-nested-cells "spawn-daemon" thunk)
  (%spawn-daemon node thunk))

;; Raises if a cell that `thunk` reaches holds a cell or port whose home is a client. Each home
;; searches its own cells. One that is down is skipped, since every use of its cells raises.
(define (%check-nested-cells procedure-name thunk)
  (let ((visited-cells (make-hash-table eq?)))
    (let visit ((cells (%list-captured-cells thunk)))
      (unless (null? cells)
        (let*-values (((home) (node-of (car cells)))
                      ((home-cells other-cells)
                       (partition (lambda (cell) (eq? (node-of cell) home)) (cdr cells)))
                      ((nested) (%search-cells-at-home (cons (car cells) home-cells))))
          (unless (list? nested)
            (error (string-append procedure-name
                                  ": thunk reaches, through a cell of a server, an object "
                                  "whose home is a client; create it on a server instead:")
                   nested))
          (visit (append (filter (lambda (cell) (%visit-cell! visited-cells cell)) nested)
                         other-cells)))))))

;; Returns whether `cell` is new in the table `visited-cells`.
(define (%visit-cell! visited-cells cell)
  (and (not (hash-table-exists? visited-cells cell))
       (begin (hash-table-set! visited-cells cell #t) #t)))

(define (%search-cells-at-home cells)
  (guard (raised ((node-down-error? raised) '()))
    (if (eq? (node-of (car cells)) (current-node))
        (%search-cells cells)
        (%call-at-home (car cells) (lambda () (%search-cells cells))))))

;; Follows `cells`, and the cells of this node that they reach. Returns an object of a client, or
;; else the cells of other nodes that it has found.
(define (%search-cells cells)
  (let ((visited-cells (make-hash-table eq?)))
    (let visit ((cells cells) (remote-cells '()))
      (if (null? cells)
          remote-cells
          (let ((nested (if (%visit-cell! visited-cells (car cells))
                            (%list-nested-cells (car cells))
                            '())))
            (if (list? nested)
                (let-values (((local remote)
                              (partition (lambda (cell) (eq? (node-of cell) (current-node))) nested)))
                  (visit (append local (cdr cells)) (append remote remote-cells)))
                nested))))))

;; Gives `pid` the symbol `name` on this node, until it exits. Raises if `name` is in use.
(define (register! name pid)
  (let ((holder (and (symbol? name) (whereis name))))
    (when (and holder (not (eqv? holder pid))) (%unregister-if-exited! holder)))
  (unless (%try-register! name pid)
    (process-info pid)                  ; Raises if the process has exited or its node is down.
    (call (%spawn-helper (lambda ()
                           (%keep-remote-names! pid)
                           (recv (('call from _) (reply from #t)))
                           (%monitor-passively pid)
                           (recv)))
          #f)
    (register! name pid)))

;; A third node may learn of an exit on another node before this one does.
(define (%unregister-if-exited! pid)
  (unless (eq? (node-of pid) (current-node))
    (guard (error ((no-process-error? error) (%unregister-process! pid))
                  ((node-down-error? error) #f))
      (process-info pid))))
