;; Strips piecewise constant Black caplet volatilities from flat cap volatilities, by Newton's
;; method. A row is one strike's quotes, (strike long-volatility hump). Returns the mean stripped
;; volatility of each cap maturity.

(define cap-maturities '(1 2 3 4 5 7 10 15 20))

(define (compute-discount time) (exp (- (* time (- 0.04 (* 0.01 (exp (/ time -5.0))))))))

;; A caplet is (expiry forward annuity). The first quarter has fixed already.
(define caplets
  (map (lambda (quarter)
         (let* ((expiry (* 0.25 quarter))
                (end-discount (compute-discount (+ expiry 0.25))))
           (list expiry (* 4.0 (- (/ (compute-discount expiry) end-discount) 1.0))
                 (* 0.25 end-discount))))
       (iota 79 1)))

(define (compute-d1 forward strike deviation)
  (+ (/ (log (/ forward strike)) deviation) (* 0.5 deviation)))

(define (price-caplet caplet strike volatility)
  (match-let (((expiry forward annuity) caplet))
    (let* ((deviation (* volatility (sqrt expiry)))
           (d1 (compute-d1 forward strike deviation)))
      (* annuity (- (* forward (normal-cdf d1)) (* strike (normal-cdf (- d1 deviation))))))))

(define (compute-vega caplet strike volatility)
  (match-let (((expiry forward annuity) caplet))
    (let ((d1 (compute-d1 forward strike (* volatility (sqrt expiry)))))
      (* annuity forward (sqrt expiry) 0.3989422804014327 (exp (* -0.5 d1 d1))))))

(define (price-cap caplets strike volatility)
  (apply + (map (lambda (caplet) (price-caplet caplet strike volatility)) caplets)))

(define (solve-volatility caplets strike target guess)
  (let* ((vega (apply + (map (lambda (caplet) (compute-vega caplet strike guess)) caplets)))
         (correction (/ (- (price-cap caplets strike guess) target) vega)))
    (if (< (abs correction) 1e-10)
        (- guess correction)
        (solve-volatility caplets strike target (- guess correction)))))

(define (strip-volatilities strike long-volatility hump)
  (let loop ((maturities cap-maturities) (stripped-count 0) (previous-price 0.0) (results '()))
    (if (null? maturities)
        (reverse results)
        (let* ((flat-volatility (+ long-volatility (* hump (exp (/ (car maturities) -6.0)))))
               (cap (take caplets (- (* 4 (car maturities)) 1)))
               (price (price-cap cap strike flat-volatility)))
          (loop (cdr maturities) (length cap) price
                (cons (solve-volatility (drop cap stripped-count) strike (- price previous-price)
                                        flat-volatility)
                      results))))))

(define (run-kernel)
  (map mean (apply zip (map (lambda (row) (apply strip-volatilities row)) input-rows))))
