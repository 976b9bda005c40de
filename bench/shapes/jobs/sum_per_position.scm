;; One task per position. A position is a closure, and the volatility is a parameter.

(define current-volatility (make-parameter #f))

(define pricers
  (map (lambda (position) (lambda (spot) (compute-profit position spot (current-volatility))))
       book))

(define (compute-profits volatility)
  (parameterize ((current-volatility volatility))
    (dataset-sum (lambda (spots pricer) (vector-map pricer spots))
                 (map get-dataset-name (map position-underlying book))
                 pricers)))
