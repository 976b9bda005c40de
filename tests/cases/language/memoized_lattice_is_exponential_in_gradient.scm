;; TASK11 (docs/tasks.md): `memoize` repeats a call only if something that its arguments reach has
;; changed. A memoized lattice of 16 steps takes a payoff that reads a top-level curve. It has 153
;; nodes, also inside `gradient` when the curve holds the point, as in 0.3.0. With 50 steps, a call
;; per path never returns. The control makes a plain call.
;; case: severity=2
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (check-equal description expected actual)
  (unless (equal? actual expected)
    (format #t "expected: ~a ~s~%actual: ~s~%" description expected actual)
    (exit 1)))

(define curve (f64vector 1.0))
(define (compute-payoff level) (* level (f64vector-ref curve 0)))
(define call-count 0)

(define (compute-price spot)
  (define compute-value
    (memoize (lambda (payoff step level)
               (set! call-count (+ call-count 1))
               (if (= step 16)
                   (payoff level)
                   (/ (+ (compute-value payoff (+ step 1) level)
                         (compute-value payoff (+ step 1) (+ level 1)))
                      2.0)))))
  (f64vector-set! curve 0 spot)
  (compute-value compute-payoff 0 0))

(if is-control (compute-price 2.0) (gradient compute-price 2.0))
(check-equal "the call count" 153 call-count)
