;; Key-rate durations of a bond portfolio.
;; Style: a curve is a closure, and a bump wraps it.

(define (get-base-rate years) (+ 0.02 (* 0.02 (- 1 (exp (/ years -5))))))

(define (bump-curve curve tenor size)
  (lambda (years) (+ (curve years) (* size (max 0 (- 1 (/ (abs (- years tenor)) 3)))))))

(define (list-cash-flows coupon maturity)
  (unfold (lambda (years) (<= years 0))
          (lambda (years) (cons years (if (= years maturity) (+ 100 (/ coupon 2)) (/ coupon 2))))
          (lambda (years) (- years 0.5))
          maturity))

(define bonds (map (lambda (row) (apply list-cash-flows row)) input-rows))

(define (value-portfolio curve)
  (define (discount-flow flow) (* (cdr flow) (exp (- (* (curve (car flow)) (car flow))))))
  (fold (lambda (flows total) (+ total (reduce + 0 (map discount-flow flows)))) 0 bonds))

(define (run-kernel)
  (let ((base-value (value-portfolio get-base-rate)))
    (map (lambda (tenor)
           (/ (- base-value (value-portfolio (bump-curve get-base-rate tenor 0.01))) base-value))
         (iota 10 3 3))))
