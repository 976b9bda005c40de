;; Positions and their Black-Scholes values. Redefine any procedure here at the REPL, and the next
;; simulation uses the new definition on every node.

(define-record-type position
  (make-position kind quantity strike expiry volatility)
  position?
  (kind position-kind)                  ; stock, call or put
  (quantity position-quantity)
  (strike position-strike)
  (expiry position-expiry)              ; years
  (volatility position-volatility))

(define risk-free-rate 0.03)

(define (compute-discount-factor expiry)
  (exp (- (* risk-free-rate expiry))))

(define (price-option position spot)
  (let* ((expiry (position-expiry position))
         (discounted-strike (* (position-strike position) (compute-discount-factor expiry)))
         (deviation (* (position-volatility position) (sqrt expiry)))
         (d1 (+ (/ (log (/ spot discounted-strike)) deviation) (* 0.5 deviation)))
         (call-price (- (* spot (normal-cdf d1))
                        (* discounted-strike (normal-cdf (- d1 deviation))))))
    (if (eq? (position-kind position) 'call)
        call-price
        (+ (- call-price spot) discounted-strike))))

(define (price-position position spot)
  (* (position-quantity position)
     (if (eq? (position-kind position) 'stock)
         spot
         (price-option position spot))))

(define (price-positions positions spot)
  (fold (lambda (position total) (+ total (price-position position spot))) 0.0 positions))
