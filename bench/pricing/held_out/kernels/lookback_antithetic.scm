;; Floating-strike lookback calls with weekly fixings, by Monte Carlo with antithetic paths.
;; A row is (spot volatility maturity). Returns each option's price and standard error.

(define rate 0.03)
(define pair-count 2500)
(define fixing-count 52)

(define (simulate-pair rng spot drift deviation)
  (let loop ((fixing 0) (up spot) (down spot) (up-minimum spot) (down-minimum spot))
    (if (= fixing fixing-count)
        (* 0.5 (+ (- up up-minimum) (- down down-minimum)))
        (let* ((shock (* deviation (rng-normal! rng)))
               (up (* up (exp (+ drift shock))))
               (down (* down (exp (- drift shock)))))
          (loop (+ fixing 1) up down (min up up-minimum) (min down down-minimum))))))

(define (price-lookback rng spot volatility maturity)
  (let* ((dt (/ maturity fixing-count))
         (drift (* (- rate (* 0.5 volatility volatility)) dt))
         (deviation (* volatility (sqrt dt)))
         (discount (exp (- (* rate maturity)))))
    (let loop ((pair 0) (sum 0.0) (square-sum 0.0))
      (if (< pair pair-count)
          (let ((payoff (simulate-pair rng spot drift deviation)))
            (loop (+ pair 1) (+ sum payoff) (+ square-sum (square payoff))))
          (let ((average (/ sum pair-count)))
            (list (* discount average)
                  (* discount (sqrt (/ (- (/ square-sum pair-count) (square average))
                                       (- pair-count 1))))))))))

(define (run-kernel)
  (let ((rng (make-rng 2027)))
    (concatenate (map (lambda (row) (apply price-lookback rng row)) input-rows))))
