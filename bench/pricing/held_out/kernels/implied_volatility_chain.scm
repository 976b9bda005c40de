;; Implied volatilities of an option chain, by Newton's method.
;; Style: records, and a pricer that returns two values.

(define-record-type option-quote
  (make-option-quote strike years price)
  option-quote?
  (strike option-strike)
  (years option-years)
  (price option-price))

(define (compute-price-and-vega strike years volatility)
  (let* ((deviation (* volatility (sqrt years)))
         (d1 (+ (/ (log (/ 100 strike)) deviation) (/ deviation 2))))
    (values (- (* 100 (normal-cdf d1)) (* strike (normal-cdf (- d1 deviation))))
            (* 100 (sqrt years) 0.3989422804014327 (exp (/ (* d1 d1) -2))))))

(define chain
  (map (lambda (row)
         (let-values (((price vega) (apply compute-price-and-vega row)))
           (make-option-quote (first row) (second row) price)))
       input-rows))

(define (solve-volatility option)
  (let iterate ((volatility 0.4))
    (let-values (((price vega)
                  (compute-price-and-vega (option-strike option) (option-years option) volatility)))
      (let ((step (/ (- price (option-price option)) vega)))
        (if (< (abs step) 1e-10) (- volatility step) (iterate (- volatility step)))))))

(define (run-kernel) (list (mean (map solve-volatility chain))))
