;; A remote `box-update!` that only adds a number travels as an addition. It must return and raise
;; what the same update of a local box does.

(load "tests/scheme/cluster/support.scm")

(define server (get-server 0))
(define step 3)
(define (make-adder increment) (lambda (count) (+ increment count)))

(define (describe-update cell procedure)
  (list (guard (raised (#t (error-object-message raised))) (box-update! cell procedure))
        (unbox cell)))

(for-each
 (lambda (procedure)
   (for-each (lambda (content)
               (check-equal (describe-update (run-on server (lambda () (box content))) procedure)
                            (describe-update (box content) procedure)))
             (list 0 -0.0 2.5 1/3 (- (expt 2 62) 1) (expt 10 30) +inf.0 'none #f)))
 (cons* (lambda (count) (+ count 1)) (lambda (count) (- count 7)) (lambda (count) (+ count 0.5))
        (lambda (count) (+ count step))
        (lambda (count) (+ count count)) (lambda (count) (+ step step)) (lambda (count) (- step count))
        (lambda (count) (+ count 100000000)) (lambda (count) count)
        (map make-adder (list 0 -0.0 5 1e-300 2/3 +nan.0 'none))))

;; Each of many concurrent additions returns another count.
(let* ((counter (box 0))
       (counts (parallel-map (lambda (_) (box-update! counter (make-adder 1))) (iota 500))))
  (check-equal (sort counts <) (iota 500 1)))

;; A box that held no number can be updated once it holds one.
(let ((cell (run-on server (lambda () (box 'none)))))
  (check-error-message (box-update! cell (make-adder 1)) "expected a number")
  (box-swap! cell 1)
  (check-equal (box-update! cell (make-adder 1)) 2))
