;; Monte Carlo prices of two-year range accrual notes on a Vasicek short rate. Style: named lets.
;; An input row is (lower-bound upper-bound coupon).

(define path-count 500)
(define days-per-quarter 63)
(define quarter-count 8)
(define dt (/ 1.0 252))
(define initial-rate 0.035)
(define mean-rate 0.04)
(define reversion 0.3)
(define volatility 0.012)
(define decay (exp (- (* reversion dt))))
(define step-deviation (* volatility (sqrt (/ (- 1.0 (* decay decay)) (* 2.0 reversion)))))

(define (simulate-note rng lower-bound upper-bound coupon)
  (let quarter-loop ((quarter 0) (rate initial-rate) (integral 0.0) (value 0.0))
    (if (= quarter quarter-count)
        (+ value (exp (- integral)))
        (let day-loop ((day 0) (rate rate) (integral integral) (accrued-days 0))
          (if (< day days-per-quarter)
              (let ((next-rate (+ mean-rate (* decay (- rate mean-rate))
                                  (* step-deviation (rng-normal! rng)))))
                (day-loop (+ day 1)
                          next-rate
                          (+ integral (* 0.5 dt (+ rate next-rate)))
                          (if (<= lower-bound next-rate upper-bound)
                              (+ accrued-days 1)
                              accrued-days)))
              (quarter-loop (+ quarter 1) rate integral
                            (+ value (* coupon dt accrued-days (exp (- integral))))))))))

(define (price-note rng lower-bound upper-bound coupon)
  (let loop ((path 0) (total 0.0))
    (if (= path path-count)
        (/ total path-count)
        (loop (+ path 1) (+ total (simulate-note rng lower-bound upper-bound coupon))))))

(define (run-kernel)
  (let ((rng (make-rng 2027)))
    (let loop ((notes input-rows) (prices '()))
      (if (null? notes)
          (reverse prices)
          (loop (cdr notes) (cons (apply price-note rng (car notes)) prices))))))
