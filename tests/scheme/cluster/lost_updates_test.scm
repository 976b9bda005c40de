;; A store that depends on a read of its shared cell is atomic or raises. Others are plain writes.

(load "tests/scheme/cluster/support.scm")

(define (add left right) (+ left right))
(define (identity value) value)

(define (lost-update-error? raised)
  (and (error-object? raised)
       (every (lambda (text) (string-contains (error-object-message raised) text))
              '("total" "box-update!" "parallel-sum"))))

;; Returns the final content of a cell that starts at 1, or `conflict`. `make-accessors` returns
;; thunks (get add-100! update!), and `update!` takes a thunk to call between its read and store.
(define (run-update make-accessors node interfere)
  (match-let (((get add-100! update!) (make-accessors)))
    (guard (raised ((lost-update-error? raised) (check-equal (get) 101) 'conflict))
      (run-on node (lambda () (update! (lambda () (interfere add-100!) 0))))
      (get))))

(define (check-outcomes form make-accessors expected-alone expected-contended)
  (define (check-outcome node interfere expected)
    (check-equal (list form (run-update make-accessors node interfere)) (list form expected)))
  (define (interfere add-100!) (run-on (get-server 1) add-100!))
  (for-each (lambda (node)
              (check-outcome node identity expected-alone)
              (check-outcome node interfere expected-contended))
            (list (current-node) (get-server 0)))
  (check-outcome (get-server 0) (lambda (add-100!) (migrate! (get-server 1))) expected-alone)
  (check-outcome (get-server 0)
                 (lambda (add-100!) (migrate! (get-server 1)) (interfere add-100!))
                 expected-contended))

;; Checks each `form` on a variable and on a box. In it, (get) and (put! value) expand to a read and
;; a store, (call-get) reads in a callee, and (pause) returns 0 after another process may have
;; added 100.
(define-syntax check-updates
  (syntax-rules ()
    ((_ (get put! call-get pause) (expected-alone expected-contended form) ...)
     (let-syntax ((check-all
                   (syntax-rules ()
                     ((_ total initial reader writer)
                      (begin
                        (check-outcomes
                         'form
                         (lambda ()
                           (let ((total initial))
                             (let-syntax ((get reader) (put! writer))
                               (define (call-get) (get))
                               (list call-get
                                     (lambda () (put! (+ (get) 100)))
                                     (lambda (pause) form)))))
                         expected-alone
                         expected-contended)
                        ...)))))
       (check-all total 1 (syntax-rules () ((_) total))
                  (syntax-rules () ((_ value) (set! total value))))
       (check-all total (box 1) (syntax-rules () ((_) (unbox total)))
                  (syntax-rules () ((_ value) (set-box! total value))))))))

(check-updates (get put! call-get pause)
  ;; Atomic.
  (2 102 (put! (+ (get) (pause) 1)))
  (2 102 (put! (add (get) (+ (pause) 1))))
  (0 100 (put! (- (+ (get) (pause)) 1)))
  (2 202 (put! (+ (get) (get) (pause))))
  (1 101 (put! (vector-ref (vector-map + (vector (get)) (vector (pause))) 0)))
  (1 101 (put! (apply add (list (get) (pause)))))
  (1 101 (put! (let ((old (get)) (amount (pause))) (+ old amount))))
  (5 101 (put! (if (> (get) (+ 5 (pause))) (get) 5)))
  (0 100 (when (> (get) 0) (pause) (put! (- (get) 1))))
  (1 101 (let ()
           (define (add-all start amounts)
             (let ((sum 0))
               (for-each (lambda (amount) (set! sum (add sum amount))) (cons start amounts))
               sum))
           (put! (add-all (get) (list (pause) (add-all 0 '()))))))
  ;; Through a callee.
  (1 'conflict (put! (+ (call-get) (pause))))
  (2 'conflict (put! (add (get) (+ (call-get) (pause)))))
  (2 'conflict (put! (+ (call-get) (pause) (call-get))))
  (1 'conflict (put! (+ (guard (raised (#t raised)) (raise (call-get))) (pause))))
  ;; Through local variables.
  (2 'conflict (let ((old (get))) (pause) (put! (+ old 1))))
  (2 'conflict (let* ((old (call-get)) (new (+ old 1))) (pause) (put! new)))
  (2 'conflict (let () (define old (get)) (pause) (put! (add old 1))))
  (2 'conflict (let ((old (get))) (pause) (put! (add (get) old))))
  (1 'conflict (let-values (((old zero) (values (get) (pause)))) (put! old)))
  (1 'conflict (let ((old 0)) (set! old (get)) (pause) (put! old)))
  (1 'conflict (let ((old 0)) (set! old (get)) (let ((copy old)) (set! old (pause)) (put! copy))))
  (1 'conflict ((identity (lambda (old) (set! old (get)) (pause) (put! old))) 0))
  (4 'conflict (do ((sum (get) (+ sum index)) (index 0 (+ index 1)))
                   ((= index 3) (pause) (put! sum))))
  (20 'conflict (let loop ((sum 0) (count 0))
                  (when (= count 1) (pause))
                  (if (= count 20) (put! sum) (loop (+ sum (call-get)) (+ count 1)))))
  (1 'conflict (let ((old (get))) (pause) (guard (raised ((string? raised) #f)) (put! old))))
  (1 'conflict (let ((old (get))) (dynamic-wind pause (lambda () (put! old)) list)))
  (1 'conflict (let ((old (get)))
                 (pause) (for-each (lambda (index) (call-get)) (iota 9)) (put! old)))
  (1 'conflict (let () (define (store! new) (put! new)) (store! 1) (store! (+ (get) (pause))) #f))
  (1 'conflict (receive (old . others) (values (get) (pause)) (put! old)))
  (2 'conflict (apply (lambda (old zero) (set! old (add old 1)) (put! old)) (list (get) (pause))))
  (1 'conflict (let ((old (get))) (define (store! . rest) (put! old)) (store!) (store! (pause))))
  ;; Through tests.
  (5 'conflict (when (< (get) 5) (pause) (put! 5)))
  (5 'conflict (and (< (call-get) 5) (pause) (put! 5)))
  (5 'conflict (or (> (get) 5) (put! (+ 5 (pause)))))
  (5 'conflict (cond ((> (get) 5)) ((= (pause) 1)) (else (put! 5))))
  (5 'conflict (case (get) ((1) (pause) (put! 5))))
  (5 'conflict (match (list (get)) ((0) #f) (_ (pause) (put! 5))))
  (5 'conflict (let ((low? #f)) (when (< (get) 5) (set! low? #t)) (pause) (when low? (put! 5))))
  (101 'conflict (let ((old (get))) (when (< old 5) (pause) (put! (+ old 100)))))
  ;; Plain writes.
  (101 101 (when (< (get) 5) (pause) (put! 101)))
  (5 5 (begin (call-get) (put! (+ (pause) 5))))
  (5 5 (let ((new (identity 5)) (old (get))) (pause) (put! new) old))
  (5 5 (let ((new (get))) (set! new 5) (pause) (put! new)))
  (5 5 (begin (when (< (get) 5) (pause)) (put! 5)))
  (5 5 (let loop ((new (get)) (done? #f)) (if done? (put! new) (loop (+ (pause) 5) #t))))
  (2 102 (let loop ((old (get)) (done? #f))
           (if done? (put! (+ old 1)) (loop (+ (pause) (get)) #t))))
  ;; The process's own writes are no conflict.
  (2 102 (begin (pause) (let ((old (get))) (put! 7) (put! (+ (get) 1)) (put! (+ old 1))))))

;; The read precedes the first send of the cell.
(let ((total 1))
  (check-raises lost-update-error?
                (let ((old total))
                  (await (async (lambda () (set! total 5)))) (set! total (+ old 1))))
  (check-equal total 5))
(let ((total (box 1)))
  (set-box! total (add (unbox total) (await (async (lambda () (box-add! total 10) 100)))))
  (check-equal (unbox total) 111))
(define grand-total 1)
(define (get-grand-total) grand-total)
(check-raises lost-update-error?
              (set! grand-total
                    (list (get-grand-total) (await (async (lambda () (set! grand-total 5)))))))

;; Every kind of write counts, and a failed compare-and-swap does not.
(for-each
 (lambda (node)
   (let ((total (box 1)))
     (define (update-around! thunk)
       (run-on node (lambda () (let ((old (unbox total))) (thunk) (set-box! total old)))))
     (for-each (lambda (write!)
                 (update-around! write!)
                 (check-raises lost-update-error?
                               (update-around! (lambda () (run-on node write!)))))
               (list (lambda () (box-cas! total 1 2))
                     (lambda () (box-add! total 1))
                     (lambda () (box-update! total -))
                     (lambda () (box-swap! total #f))
                     (lambda () (box-swap! total 1))))
     (update-around! (lambda () (run-on node (lambda () (box-cas! total 'other 0)))))
     (check-equal (unbox total) 1)))
 (list (current-node) (get-server 0)))

;; A procedure with an effect is not called again.
(let ((total 1) (calls (vector 0)))
  (define (interfere) (run-on (get-server 0) (lambda () (set! total 2))) 0)
  (define (count-call old zero) (vector-set! calls 0 (+ (vector-ref calls 0) 1)) old)
  (define (send-value old zero) (send (self) 'called) old)
  (for-each (lambda (combine)
              (check-raises lost-update-error? (set! total (combine total (interfere)))))
            (list count-call send-value))
  (check-equal calls #(1))
  (check-equal (list (recv) (recv ('called #t) (after 0 #f))) '(called #f)))

;; A read is not lost when more cells are read than the log holds.
(let ((total (box 1)) (others (run-on (current-node) (lambda () (map box (iota 20000))))))
  (define (get-total) (unbox total))
  (define (interfere) (run-on (current-node) (lambda () (box-add! total 1))))
  (interfere)
  (check-raises lost-update-error?
                (set-box! total (list ((identity get-total)) (interfere) (map unbox others)))))

;; Under contention, and in hot code.
(define total 0)
(define results '())
(parallel-map (lambda (amount)
                (set! total (add total amount))
                (when (< amount 100) (set! results (append results (list amount)))))
              (iota 1000))
(check-equal total 499500)
(check-equal (sort results <) (iota 100))
