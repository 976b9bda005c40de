;; Calls and puts under Merton's jump diffusion, as a Poisson mixture of Black-Scholes prices.
;; Style: the textbook formula, with tagged lists, match, a summation operator and a factorial.

(define options
  (map (match-lambda
         ((side strike expiry volatility)
          (list (if (< side 0.5) 'call 'put) strike expiry volatility)))
       input-rows))

(define spot 100.0)
(define rate 0.03)
(define jump-intensity 0.8)
(define jump-mean -0.1)
(define jump-volatility 0.15)

(define (factorial n) (if (zero? n) 1 (* n (factorial (- n 1)))))

(define (sum-terms term from to)
  (if (> from to) 0 (+ (term from) (sum-terms term (+ from 1) to))))

(define (price-black-scholes kind strike expiry rate volatility)
  (let* ((deviation (* volatility (sqrt expiry)))
         (d1 (+ (/ (+ (log (/ spot strike)) (* rate expiry)) deviation) (/ deviation 2)))
         (d2 (- d1 deviation))
         (discounted-strike (* strike (exp (- (* rate expiry))))))
    (case kind
      ((call) (- (* spot (normal-cdf d1)) (* discounted-strike (normal-cdf d2))))
      ((put) (- (* discounted-strike (normal-cdf (- d2))) (* spot (normal-cdf (- d1))))))))

(define (price-merton option)
  (match option
    ((kind strike expiry volatility)
     (let* ((log-jump (+ jump-mean (/ (square jump-volatility) 2)))
            (expected-count (* jump-intensity (exp log-jump) expiry))
            (drift (- rate (* jump-intensity (- (exp log-jump) 1)))))
       (sum-terms
        (lambda (n)
          (* (/ (* (exp (- expected-count)) (expt expected-count n)) (factorial n))
             (price-black-scholes kind strike expiry
                                  (+ drift (/ (* n log-jump) expiry))
                                  (sqrt (+ (square volatility)
                                           (/ (* n (square jump-volatility)) expiry))))))
        0 15)))))

(define (run-kernel)
  (let ((prices (map price-merton options)))
    (list (apply + prices) (apply max prices))))
