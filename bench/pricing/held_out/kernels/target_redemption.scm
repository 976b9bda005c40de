;; FX target redemption forwards, by Monte Carlo on shared paths.
;; Style: models and products are closures, and a path is a list.

(define ((make-lognormal-step drift volatility dt) spot z)
  (* spot (exp (+ (* (- drift (* 0.5 volatility volatility)) dt) (* volatility (sqrt dt) z)))))

(define (simulate-path step spot step-count rng)
  (let loop ((index 0) (spot spot) (path '()))
    (if (= index step-count)
        (reverse path)
        (let ((next (step spot (rng-normal! rng))))
          (loop (+ index 1) next (cons next path))))))

(define (make-target-forward strike target leverage)
  (lambda (path discounts)
    (let loop ((path path) (discounts discounts) (accrued 0.0) (value 0.0))
      (if (null? path)
          value
          (let ((gain (- (car path) strike))
                (discount (car discounts)))
            (cond ((< gain 0)
                   (loop (cdr path) (cdr discounts) accrued (+ value (* discount leverage gain))))
                  ((>= (+ accrued gain) target) (+ value (* discount (- target accrued))))
                  (else
                   (loop (cdr path) (cdr discounts) (+ accrued gain)
                         (+ value (* discount gain))))))))))

(define products (map (lambda (row) (apply make-target-forward row)) input-rows))

(define (run-kernel)
  (let* ((rng (make-rng 2027))
         (step (make-lognormal-step 0.01 0.1 (/ 1.0 12)))
         (discounts (map (lambda (month) (exp (* -0.03 (/ month 12.0)))) (iota 24 1)))
         (paths (list-tabulate 20000 (lambda (index) (simulate-path step 1.1 24 rng)))))
    (map (lambda (product) (mean (map (lambda (path) (product path discounts)) paths)))
         products)))
