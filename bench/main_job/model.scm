;; The market data and the pricer of the benchmark. reference.py computes the same quantities.

(define-record-type position
  (make-position kind strike expiry volatility quantity)
  position?
  (kind position-kind)
  (strike position-strike)
  (expiry position-expiry)
  (volatility position-volatility)
  (quantity position-quantity))

;; One underlying: a vector of positions, and the spot and volatility scale of each historical day.
(define-record-type shard
  (make-shard index positions spots volatility-scales)
  shard?
  (index shard-index)
  (positions shard-positions)
  (spots shard-spots)
  (volatility-scales shard-volatility-scales))

(define current-spot 100.0)
(define historical-day-count 500)
(define hash-modulus 2147483647)

(define (hash-integers seed index)
  (let* ((linear (remainder (+ (* seed 1000003) (* index 48271) 11) hash-modulus))
         (squared (remainder (+ (* linear linear) seed) hash-modulus)))
    (remainder (+ (* squared squared) index) hash-modulus)))

(define (draw-uniform seed index)
  (/ (+ (hash-integers seed index) 0.5) hash-modulus))

(define (draw-normal seed index)
  (* (sqrt (* -2.0 (log (draw-uniform seed (* 2 index)))))
     (cos (* 6.283185307179586 (draw-uniform seed (+ (* 2 index) 1))))))

(define (draw-spot seed scenario)
  (* current-spot (exp (* 0.02 (draw-normal seed (* 2 scenario))))))

(define (draw-volatility-scale seed scenario)
  (exp (* 0.05 (draw-normal seed (+ (* 2 scenario) 1)))))

;; A position holds one of the underlying's 128 listed contracts.
(define (generate-position seed index)
  (let* ((bits (hash-integers (+ seed 500000) index))
         (contract (remainder bits 128)))
    (make-position (if (even? contract) 'call 'put)
                   (+ 85.0 (* 2.0 (quotient contract 8)))
                   (* 0.25 (+ 1 (remainder (quotient contract 2) 4)))
                   (+ 0.15 (* 0.01 (remainder (+ contract seed) 21)))
                   (- (remainder (quotient bits 128) 200) 79.5))))

(define (generate-shard index position-count)
  (let ((positions (make-vector position-count #f)))
    (do ((offset 0 (+ offset 1)))
        ((= offset position-count))
      (vector-set! positions offset (generate-position index offset)))
    (make-shard index
                positions
                (f64vector-tabulate (lambda (day) (draw-spot index day)) historical-day-count)
                (f64vector-tabulate (lambda (day) (draw-volatility-scale index day))
                                    historical-day-count))))

;; Abramowitz and Stegun, formula 26.2.17.
(define (compute-normal-cdf x)
  (let* ((t (/ 1.0 (+ 1.0 (* 0.2316419 (abs x)))))
         (high-terms (+ 1.781477937 (* t (+ -1.821255978 (* t 1.330274429)))))
         (polynomial (* t (+ 0.319381530 (* t (+ -0.356563782 (* t high-terms))))))
         (tail (* 0.3989422804014327 (exp (* -0.5 x x)) polynomial)))
    (if (< x 0.0) tail (- 1.0 tail))))

;; The driver redefines this procedure with another slope before one job in five.
(define (compute-volatility-skew moneyness)
  (- 1.0 (* 0.1 moneyness)))

(define (price-option position spot volatility-scale)
  (let* ((strike (position-strike position))
         (expiry (position-expiry position))
         (moneyness (log (/ spot strike)))
         (deviation (* (position-volatility position) (compute-volatility-skew moneyness)
                       volatility-scale (sqrt expiry)))
         (d1 (+ (/ (+ moneyness (* 0.03 expiry)) deviation) (* 0.5 deviation)))
         (discounted-strike (* strike (exp (* -0.03 expiry))))
         (call-price (- (* spot (compute-normal-cdf d1))
                        (* discounted-strike (compute-normal-cdf (- d1 deviation))))))
    (if (eq? (position-kind position) 'call)
        call-price
        (+ (- call-price spot) discounted-strike))))

;; Returns the value of the positions of `shard` with indexes in [start, end).
(define (price-positions shard start end spot volatility-scale)
  (let ((positions (shard-positions shard)))
    (do ((index start (+ index 1))
         (total 0.0 (let ((position (vector-ref positions index)))
                      (+ total (* (position-quantity position)
                                  (price-option position spot volatility-scale))))))
        ((= index end) total))))
