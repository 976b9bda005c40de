;; docs/gradients.md: `gradient` returns `(procedure point)` "with the bits of a plain call", and
;; docs/tasks.md lets a memoized procedure "draw random numbers". A pricer whose scenarios were
;; memoized before the call has the same scenarios in each `gradient`, as in 0.3.0. The control
;; stores the scenarios in a vector.
;; case: severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (check-equal description expected actual)
  (unless (equal? actual expected)
    (format #t "expected: ~a ~s~%actual: ~s~%" description expected actual)
    (exit 1)))

(define generator (make-rng 1))
(define (draw-shock index) (rng-normal! generator))
(define get-shock
  (if is-control
      (let ((shocks (list->vector (map draw-shock (iota 100)))))
        (lambda (index) (vector-ref shocks index)))
      (memoize draw-shock)))
(define (compute-price spot)
  (fold (lambda (index total) (+ total (* spot (exp (* 0.2 (get-shock index)))))) 0.0 (iota 100)))
(define (compute-gradient-value)
  (call-with-values (lambda () (gradient compute-price 1.0)) (lambda (price delta) price)))

(define price (compute-price 1.0))
(check-equal "the values of two gradients" (list price price)
             (list (compute-gradient-value) (compute-gradient-value)))
