;; The historical VaR of 1,000 stocks, bonds, calls and digitals over 500 scenarios.
;; Style: trades as tagged lists, dispatched by match.

(define book
  (list-tabulate 1000 (lambda (index)
                        (let ((strike (draw-uniform 1 index 80 120))
                              (expiry (draw-uniform 2 index 0.1 3))
                              (quantity (- (modulo index 17) 5)))
                          (case (modulo index 4)
                            ((0) `(stock ,quantity))
                            ((1) `(bond ,quantity ,expiry))
                            ((2) `(call ,quantity ,strike ,expiry))
                            (else `(digital ,quantity ,strike ,expiry)))))))

(define scenarios
  (list-tabulate 500 (lambda (index)
                       (list (draw-uniform 3 index 95 105)
                             (draw-uniform 4 index 0.02 0.04)
                             (draw-uniform 5 index 0.15 0.25)))))

(define (value-book spot rate volatility)
  (define (compute-discount expiry) (exp (- (* rate expiry))))
  (define (compute-d2 strike expiry)
    (/ (+ (log (/ spot strike)) (* (- rate (/ (square volatility) 2)) expiry))
       (* volatility (sqrt expiry))))
  (define (value-trade trade)
    (match trade
      (('stock quantity) (* quantity spot))
      (('bond quantity expiry) (* quantity 100 (compute-discount expiry)))
      (('call quantity strike expiry)
       (let ((d2 (compute-d2 strike expiry)))
         (* quantity (- (* spot (normal-cdf (+ d2 (* volatility (sqrt expiry)))))
                        (* strike (compute-discount expiry) (normal-cdf d2))))))
      (('digital quantity strike expiry)
       (* quantity (compute-discount expiry) (normal-cdf (compute-d2 strike expiry))))))
  (apply + (map value-trade book)))

(define (run-kernel)
  (let ((base (value-book 100.0 0.03 0.2)))
    (list (quantile (map (lambda (scenario) (- (apply value-book scenario) base)) scenarios)
                    0.01))))
