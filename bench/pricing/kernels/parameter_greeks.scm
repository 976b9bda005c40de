;; Delta, gamma, vega and rho of 20,000 calls by bumping.
;; Style: the market is in parameters, and a macro rebinds one for each bump of each option.

(define spot (make-parameter 100.0))
(define volatility (make-parameter 0.2))
(define rate (make-parameter 0.03))

(define strikes (list-tabulate 20000 (lambda (index) (draw-uniform 1 index 80 120))))
(define expiries (list-tabulate 20000 (lambda (index) (draw-uniform 2 index 0.1 3))))

(define (price-call strike expiry)
  (let* ((deviation (* (volatility) (sqrt expiry)))
         (d1 (+ (/ (+ (log (/ (spot) strike)) (* (rate) expiry)) deviation) (/ deviation 2))))
    (- (* (spot) (normal-cdf d1))
       (* strike (exp (- (* (rate) expiry))) (normal-cdf (- d1 deviation))))))

(define-syntax with-bump
  (syntax-rules ()
    ((_ parameter size body) (parameterize ((parameter (+ (parameter) size))) body))))

(define (compute-greeks strike expiry)
  (let ((base (price-call strike expiry))
        (up (with-bump spot 1 (price-call strike expiry)))
        (down (with-bump spot -1 (price-call strike expiry))))
    (list (/ (- up down) 2)
          (+ up down (* -2 base))
          (- (with-bump volatility 0.01 (price-call strike expiry)) base)
          (- (with-bump rate 0.0001 (price-call strike expiry)) base))))

(define (run-kernel)
  (fold (lambda (strike expiry totals) (map + totals (compute-greeks strike expiry)))
        '(0 0 0 0) strikes expiries))
