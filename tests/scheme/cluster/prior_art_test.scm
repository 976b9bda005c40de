;; Each check is a way in which another distributed runtime changes a value that it sends.

(load "tests/scheme/cluster/support.scm")

(define server (get-server 0))

(define (count-sent-bytes thunk)
  (let ((initial-count (get-statistic 'bytes-sent (current-node))))
    (thunk)
    (- (get-statistic 'bytes-sent (current-node)) initial-count)))

;; Evaluates `forms` in a new process on `node`, and returns the last value.
(define (evaluate-on node . forms)
  (run-on node (lambda () (last (map-in-order (lambda (form) (eval form (interaction-environment)))
                                              forms)))))

;; An assigned variable is not duplicated (Termite, Kali).
(let* ((count 0) (increment! (lambda () (set! count (+ count 1)) count)))
  (check-equal (map-in-order (lambda (node) (run-on node increment!))
                             (list server server (current-node)))
               '(1 2 3))
  (check-equal count 3))

;; Ports, weak tables and gensyms keep their identity, and a remote write is complete when it
;; returns (Termite).
(let* ((port (open-output-string)) (table (make-weak-table)) (symbol (gensym))
       (originals (list port table symbol)))
  (run-on server (lambda () (write-string "text" port) (weak-table-set! table symbol 1)))
  (check-equal (list (get-output-string port) (weak-table-ref table symbol #f)) '("text" 1))
  (check-true (every eq? (relay-value originals (nodes)) originals)))

;; Equal record definitions agree (Gambit), and reordered fields are never misread (Erlang).
(define-record-type price (make-price bid ask) price? (bid price-bid) (ask price-ask))
(define (make-remote-price . fields)
  (evaluate-on server `(define-record-type price (make-price bid ask) price? ,@fields)
               '(make-price 99 101)))
(check-equal (price-bid (make-remote-price '(bid price-bid) '(ask price-ask))) 99)
(check-error-message (price-bid (make-remote-price '(ask price-ask) '(bid price-bid)))
                     "another version")

;; Processes do not share the state of the default generator (Gambit).
(check-true (not (= (run-on server random-real) (run-on server random-real))))

;; The symbol table does not fill (Erlang).
(let ((initial-count (get-statistic 'symbol-count server)))
  (relay-value (map (lambda (index) (string->symbol (number->string index))) (iota 3000))
               (list server))
  (run-on server collect-garbage)
  (check-true (< (get-statistic 'symbol-count server) (+ initial-count 500))))

;; Code is sent with the definitions that it reaches, which never resolve at the receiver
;; (Termite, Erlang).
(define (get-version) 1)
(check-equal (run-on server (lambda ()
                              (eval '(define (get-version) 2) (interaction-environment))
                              (get-version)))
             1)

;; The hash covers callees and not data (Ray), and tells a recursive group's members apart (Unison).
(define (hash-caller node helper-body data)
  (evaluate-on node `(define data ,data) `(define (helper x) ,helper-body)
               '(define (caller) (helper data)) '(procedure-hash caller)))
(check-equal (hash-caller server '(+ x 1) 1) (hash-caller (get-server 1) '(+ x 1) 2))
(check-true (not (equal? (hash-caller server '(+ x 1) 1) (hash-caller server '(+ x 2) 1))))
(define (first-step n) (if (= n 0) 'same (second-step (- n 1))))
(define (second-step n) (if (= n 0) 'same (third-step (- n 1))))
(define (third-step n) (if (= n 0) 'other (first-step (- n 1))))
(check-true (not (equal? (procedure-hash first-step) (procedure-hash second-step))))
(check-equal (run-on server (lambda () (procedure-hash first-step))) (procedure-hash first-step))

;; A message that needs new code or a segment is not overtaken (Kali).
(let* ((caller (self))
       (receiver (spawn-link server (lambda ()
                                      (send caller (map-in-order (lambda (_) (car (recv)))
                                                                 (iota 4)))))))
  (for-each (lambda (index value) (send receiver (cons index value)))
            (iota 4)
            (list (make-vector 500000 'large) 'small (lambda () 'new-code) 'small))
  (check-equal (recv) (iota 4)))

;; A closure carries only its free variables, and its code only once (Gambit, LFE).
(let* ((unused (make-bytevector 100000 0))
       (step (bytevector-length unused))
       (send-closure (lambda () (check-equal (run-on server (lambda () (+ step 1))) 100001))))
  (check-true (< (count-sent-bytes send-closure) 20000)))

;; Sharing survives within a message: as a tree this graph has 2^100 leaves (Erlang).
(let* ((graph (fold (lambda (_ below) (cons below below)) '() (iota 100)))
       (copy (relay-value graph (nodes))))
  (check-true (and (eq? (car copy) (cdr copy)) (equal? copy graph))))

;; Sharing survives across messages (Erlang, Ray).
(let* ((data (make-bytevector 5000000 7))
       (read-remotely (lambda (index) (run-on server (lambda () (bytevector-u8-ref data index)))))
       (byte-count (count-sent-bytes
                    (lambda () (check-equal (map read-remotely (iota 20)) (make-list 20 7))))))
  (check-true (< 5000000 byte-count 7500000)))

;; A message to an exited process affects no other message (Termite).
(let-values (((pid monitor-ref) (spawn-monitor server (lambda () #t))))
  (recv (('down _ _ 'normal) #t))
  (send pid (lambda () 'unreceived-code))
  (check-equal (relay-value 'ping (list server)) 'ping))
