;; Revalues 1,000 option records under spot and volatility scenarios.
(define-record-type position
  (make-position kind strike expiry volatility quantity)
  position?
  (kind position-kind)
  (strike position-strike)
  (expiry position-expiry)
  (volatility position-volatility)
  (quantity position-quantity))

;; Abramowitz and Stegun, formula 26.2.17.
(define (approximate-cdf x)
  (let* ((t (/ 1.0 (+ 1.0 (* 0.2316419 (abs x)))))
         (cubic (+ -0.356563782 (* t (+ 1.781477937 (* t (+ -1.821255978 (* t 1.330274429)))))))
         (tail (* 0.3989422804014327 (exp (* -0.5 x x)) (* t (+ 0.319381530 (* t cubic))))))
    (if (< x 0.0) tail (- 1.0 tail))))

(define (value-position position spot volatility-scale rate)
  (define expiry (position-expiry position))
  (define deviation (* (position-volatility position) volatility-scale (sqrt expiry)))
  (define moneyness (+ (log (/ spot (position-strike position))) (* rate expiry)))
  (define d1 (+ (/ moneyness deviation) (* 0.5 deviation)))
  (define present-strike (* (position-strike position) (exp (- (* rate expiry)))))
  (define call-value
    (- (* spot (approximate-cdf d1)) (* present-strike (approximate-cdf (- d1 deviation)))))
  (* (position-quantity position)
     (if (eq? (position-kind position) 'call) call-value (+ (- call-value spot) present-strike))))

(define (generate-position index)
  (make-position (if (even? index) 'call 'put)
                 (+ 80.0 (remainder index 41))
                 (* 0.25 (+ 1 (remainder index 8)))
                 (+ 0.15 (* 0.01 (remainder index 21)))
                 (+ 1.0 (remainder index 10))))

(define (value-scenario positions scenario)
  (let ((spot (+ 80.0 (* 0.4 (remainder scenario 101))))
        (volatility-scale (+ 0.8 (* 0.01 (remainder scenario 43)))))
    (let loop ((positions positions) (total 0.0))
      (if (null? positions)
          total
          (loop (cdr positions)
                (+ total (value-position (car positions) spot volatility-scale 0.03)))))))

(define (run-kernel scenario-count)
  (let ((positions (map generate-position (iota 1000))))
    (let loop ((scenario 0) (total 0.0))
      (if (< scenario scenario-count)
          (loop (+ scenario 1) (+ total (value-scenario positions scenario)))
          (/ total scenario-count)))))
