;; Each procedure here runs often enough to be compiled, and then meets a case that its native code
;; was not specialized for.
(load "tests/scheme/check.scm")

(define (repeat-call thunk)
  (do ((index 0 (+ index 1)) (result #f (thunk))) ((= index 1000) result)))

;; The accumulator changes from a fixnum to a bignum, and from an immediate to a boxed float.
(define (multiply-repeatedly start factor count)
  (do ((index 0 (+ index 1)) (product start (* product factor))) ((= index count) product)))
(check-equal (multiply-repeatedly 1 1 1000) 1)
(check-equal (multiply-repeatedly 1 3 1000) (expt 3 1000))
(check-equal (multiply-repeatedly 1 0.5 1000) (expt 2.0 -1000))
(check-equal (multiply-repeatedly 1 2.0 2000) +inf.0)

;; An object without slots has its type.
(check-equal (repeat-call (lambda () (list (vector? (vector)) (vector-length (vector))))) '(#t 0))
(check-equal (repeat-call (lambda () (call-with-values values list))) '())

;; An inlined callee is redefined.
(define (get-rate) 1)
(define (sum-rates) (+ (get-rate) (get-rate)))
(check-equal (repeat-call sum-rates) 2)
(define (get-rate) 2.5)
(check-equal (repeat-call sum-rates) 5.0)

;; One call site passes a float to hundreds of different procedures.
(let ((adders (list-tabulate 300 (lambda (addend)
                                   (eval `(lambda (x) (+ x ,addend)) (interaction-environment))))))
  (check-equal (repeat-call (lambda () (fold (lambda (add sum) (add sum)) 0.5 adders))) 44850.5))

;; The stack overflows, and collections run, while frames hold floats and new pairs.
(define (sum-deeply depth)
  (if (= depth 0)
      0
      (let ((half (* depth 0.5)) (pair (cons depth 1e300)))
        (+ (sum-deeply (- depth 1)) half (car pair)))))
(check-equal (sum-deeply 300000) (* 1.5 150000 300001))

;; Repeated collections move a deep stack to the heap while a native loop runs on top of it.
(define (allocate-deeply depth)
  (if (= depth 0)
      (do ((index 0 (+ index 1)) (last #f (make-vector 1000 0))) ((= index 10000) (list last)))
      (let* ((item (list depth)) (rest (allocate-deeply (- depth 1)))) (cons (car item) rest))))
(let ((parent (self)))
  (spawn-monitor (lambda () (send parent (apply + (drop-right (allocate-deeply 100000) 1)))))
  (check-equal (recv) (* 50000 100001))
  (check-equal (last (recv)) 'normal))

;; An old vector receives new objects and boxed floats between collections.
(define slots (make-vector 100 #f))
(collect-garbage)
(do ((index 0 (+ index 1))) ((= index 600000))
  (vector-set! slots (modulo index 100) (if (even? index) (list index) (* index 1e200))))
(check-equal (vector-copy slots 98) (vector '(599998) (* 599999 1e200)))

;; A continuation that was captured in inlined frames is re-entered.
(define (capture-continuation) (call/cc (lambda (continuation) (cons continuation 0))))
(define (add-offset offset)
  (let ((captured (capture-continuation))) (cons (car captured) (+ offset (cdr captured)))))
(check-equal (let ((result (add-offset 0.5)))
               (if (< (cdr result) 500) ((car result) result) (cdr result)))
             500.0)

;; Tail calls whose targets vary enter procedures that are also loop heads.
(define (compute-tak return x y z)
  (if (< y x)
      (call/cc (lambda (return)
                 (compute-tak return
                              (call/cc (lambda (return) (compute-tak return (- x 1) y z)))
                              (call/cc (lambda (return) (compute-tak return (- y 1) z x)))
                              (call/cc (lambda (return) (compute-tak return (- z 1) x y))))))
      (return z)))
(check-equal (call/cc (lambda (return) (compute-tak return 18 12 6))) 7)

;; An error in an inlined callee has the backtrace that it had before compilation.
(define (get-head items) (car items))
(define (double-head items) (* 2 (get-head items)))
(define (trace-call items) (guard (error (#t (error-backtrace error))) (double-head items)))
(let ((results (map trace-call (append '(()) (make-list 1000 '(1)) '(())))))
  (check-equal (list-head (last results) 2) (list-head (car results) 2)))

;; A store that was specialized for a private vector meets a read-only one.
(define (clear-first! vector) (vector-set! vector 0 0))
(repeat-call (lambda () (clear-first! (vector 1))))
(check-raises read-only-error? (clear-first! (freeze (vector 1))))

;; A cell becomes shared in the middle of a loop that updates it.
(check-equal (let ((total 0))
               (do ((index 0 (+ index 1))) ((= index 2000) ((recv)))
                 (set! total (+ total 1))
                 (when (= index 1000) (send (self) (lambda () total)))))
             2000)

;; Endless native loops are preempted, also when there are more of them than workers.
(define (spin-mutually x) (spin-back (+ x 0.5)))
(define (spin-back x) (spin-mutually x))
(let ((spinners (list-tabulate 40 (lambda (index) (spawn (lambda () (spin-mutually 0.0)))))))
  (for-each monitor spinners)
  (sleep 0.02)
  (for-each kill spinners)
  (for-each (lambda (pid) (check-equal (recv (('down _ _ reason) reason)) 'killed)) spinners))

;; Workers compile and run the same code at once.
(define (sum-to limit step) (do ((x 0 (+ x step)) (sum 0 (+ sum x))) ((> x limit) sum)))
(let ((parent (self)) (steps (concatenate (make-list 10 '(1 1.0 2 0.5)))))
  (for-each (lambda (step) (spawn (lambda () (send parent (cons step (sum-to 20000 step)))))) steps)
  (for-each (lambda (ignored)
              (recv ((step . sum) (check-equal sum (* 10000 (+ (/ 20000 step) 1))))))
            steps))

;; Each evaluation of a local record definition creates another type for the same native code.
(define (make-point-procedures)
  (define-record-type point (make-point x) point? (x point-x))
  (values make-point point? point-x))
(let-values (((make-first first? first-x) (make-point-procedures))
             ((make-second second? second-x) (make-point-procedures)))
  (check-equal (repeat-call (lambda ()
                              (list (first-x (make-first 1)) (second-x (make-second 2))
                                    (first? (make-second 3)) (second? (make-second 4))
                                    (first? 5.0))))
               '(1 2 #f #t #f))
  (check-error-message (first-x (make-second 1)) "expected a record of type point"))
