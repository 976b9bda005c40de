;; Yields to maturity of 2,000 annual bonds by Newton's method with a numerical derivative.
;; Style: a higher-order solver, expt, and apply + over map.

(define (find-root f guess)
  (let* ((residual (f guess))
         (step (/ (* residual 1e-6) (- (f (+ guess 1e-6)) residual))))
    (if (< (abs step) 1e-10) (- guess step) (find-root f (- guess step)))))

(define (compute-yield price coupon maturity)
  (let* ((times (iota maturity 1))
         (amounts (map (lambda (time) (if (= time maturity) (+ 100 coupon) coupon)) times)))
    (define (compute-price rate)
      (apply + (map (lambda (amount time) (/ amount (expt (+ 1 rate) time))) amounts times)))
    (find-root (lambda (rate) (- (compute-price rate) price)) 0.05)))

(define prices (list-tabulate 2000 (lambda (index) (draw-uniform 1 index 90 105))))
(define coupons (list-tabulate 2000 (lambda (index) (draw-uniform 2 index 1 7))))
(define maturities (list-tabulate 2000 (lambda (index) (+ 1 (modulo index 30)))))

(define (run-kernel) (map compute-yield prices coupons maturities))
