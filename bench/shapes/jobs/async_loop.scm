;; An async per underlying, whose closure reaches the whole book and fetches its dataset.

(define (compute-profits volatility)
  (define (start-task underlying)
    (async (lambda ()
             (revalue-positions
              (dataset-ref (get-dataset-name underlying))
              (filter (lambda (position) (= (position-underlying position) underlying)) book)
              volatility))))
  (sum-vectors (map await (map start-task underlyings))))
