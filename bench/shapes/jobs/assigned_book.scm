;; The book and a volatility per underlying are assigned top-level variables, as after a reload.

(define current-book #f)
(define volatilities #f)

(define (revalue-underlying spots underlying)
  (revalue-positions spots
                     (filter (lambda (position) (= (position-underlying position) underlying))
                             current-book)
                     (cdr (assv underlying volatilities))))

(define (compute-profits volatility)
  (set! volatilities (map (lambda (underlying) (cons underlying volatility)) underlyings))
  (sum-vectors (dataset-map revalue-underlying dataset-names underlyings)))

(set! current-book book)
