;; The reference shape: one task per underlying, added at the client.

(define (compute-profits volatility)
  (sum-vectors
   (dataset-map (lambda (spots positions) (revalue-positions spots positions volatility))
                dataset-names sub-books)))
