;; Calibrates a monthly Black-Derman-Toy lattice to a zero curve, and prices bonds that are callable
;; at par on coupon dates. Style: recursion over lists, without mutation.
;; An input row is (coupon maturity-years first-call-years).

(define month-count 360)
(define dt (/ 1.0 12))
(define volatility 0.1)

(define (compute-zero-price years)
  (exp (* (- years) (- 0.045 (* 0.015 (exp (/ years -4.0)))))))

(define (compute-discounts median-rate spreads)
  (map (lambda (spread) (/ 1.0 (+ 1.0 (* median-rate spread dt)))) spreads))

;; Returns each month's list of one-period discount factors, the last month first.
(define (calibrate-lattice)
  (let loop ((month 0) (state-prices '(1.0)) (lattice '()))
    (if (= month month-count)
        lattice
        (let* ((spreads (map (lambda (level) (exp (* volatility (sqrt dt) level)))
                             (iota (+ month 1) (- month) 2)))
               (target (compute-zero-price (* (+ month 1) dt)))
               (median-rate
                (find-root (lambda (rate)
                             (- (dot-product state-prices (compute-discounts rate spreads)) target))
                           0.001 0.2))
               (discounts (compute-discounts median-rate spreads))
               (halves (map (lambda (price discount) (* 0.5 price discount))
                            state-prices discounts)))
          (loop (+ month 1)
                (map + (cons 0.0 halves) (append halves '(0.0)))
                (cons discounts lattice))))))

(define (roll-back prices discounts)
  (map (lambda (down up discount) (* 0.5 (+ down up) discount)) prices (cdr prices) discounts))

(define (price-bond lattice coupon maturity-years first-call-years)
  (define maturity (exact (* 12 maturity-years)))
  (define (settle-month prices month)
    (cond ((positive? (modulo month 6)) prices)
          ((>= month (* 12 first-call-years))
           (map (lambda (price) (+ (min price 100.0) (* 50.0 coupon))) prices))
          (else (map (lambda (price) (+ price (* 50.0 coupon))) prices))))
  (define (induct prices month levels)
    (if (null? levels)
        (car prices)
        (induct (roll-back (settle-month prices month) (car levels)) (- month 1) (cdr levels))))
  (induct (make-list (+ maturity 1) 100.0) maturity (take-right lattice maturity)))

(define (run-kernel)
  (let ((lattice (calibrate-lattice)))
    (map (lambda (row) (apply price-bond lattice row)) input-rows)))
