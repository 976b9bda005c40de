;; Value of mortgage pools under parallel rate shifts, with an arctangent prepayment model.
;; Style: a list of records, and a named let over the months.

(define-record-type pool
  (make-pool balance coupon age)
  pool?
  (balance pool-balance)
  (coupon pool-coupon)
  (age pool-age))

(define pools
  (map (lambda (row) (make-pool (first row) (second row) (exact (floor (third row)))))
       input-rows))

(define seasonality #(0.94 0.76 0.74 0.95 0.98 0.92 0.98 1.10 1.18 1.22 1.23 0.98))

(define (compute-annual-prepayment incentive age pool-factor)
  (* (+ 0.28 (* 0.14 (atan (* 120 (- incentive 0.01)))))
     (min 1 (/ age 30))
     (vector-ref seasonality (modulo age 12))
     (+ 0.3 (* 0.7 pool-factor))))

(define (value-pool pool market-rate)
  (let ((monthly-rate (/ (pool-coupon pool) 12)))
    (let loop ((age (+ (pool-age pool) 1)) (balance (pool-balance pool)) (discount 1.0) (value 0.0))
      (if (> age 360)
          value
          (let* ((interest (* balance monthly-rate))
                 (payment (/ interest (- 1 (expt (+ 1 monthly-rate) (- age 361)))))
                 (scheduled-balance (- balance (- payment interest)))
                 (annual (compute-annual-prepayment (- (pool-coupon pool) market-rate) age
                                                    (/ balance (pool-balance pool))))
                 (prepaid (* scheduled-balance (- 1 (expt (- 1 annual) (/ 1.0 12)))))
                 (discount (/ discount (+ 1 (/ market-rate 12)))))
            (loop (+ age 1) (- scheduled-balance prepaid) discount
                  (+ value (* discount (+ payment prepaid)))))))))

(define (run-kernel)
  (map (lambda (market-rate)
         (fold (lambda (pool total) (+ total (value-pool pool market-rate))) 0.0 pools))
       '(0.03 0.04 0.05 0.06 0.07)))
