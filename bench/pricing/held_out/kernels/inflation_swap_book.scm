;; Year-on-year inflation swaps on curves that are procedures of time. A row is
;; (notional fixed-rate maturity). Returns the book's value, and its changes for a rise of 1 bp
;; in nominal and in inflation rates.

(define pillars '(0.0 1.0 2.0 3.0 5.0 7.0 10.0 15.0 20.0 30.0))
(define nominal-rates '(0.040 0.039 0.037 0.036 0.036 0.037 0.038 0.040 0.041 0.040))
(define inflation-rates '(0.030 0.028 0.026 0.025 0.024 0.024 0.024 0.025 0.025 0.026))

(define (make-linear-curve times rates)
  (lambda (time)
    (let search ((times times) (rates rates))
      (cond ((null? (cdr times)) (car rates))
            ((<= time (cadr times))
             (+ (car rates) (* (- (cadr rates) (car rates))
                               (/ (- time (car times)) (- (cadr times) (car times))))))
            (else (search (cdr times) (cdr rates)))))))

(define ((shift-curve curve shift) time) (+ (curve time) shift))
(define ((make-discount-curve zero-curve) time) (exp (- (* (zero-curve time) time))))
(define ((make-index-curve zero-curve) time) (expt (+ 1.0 (zero-curve time)) time))

(define (sum-over procedure items)
  (fold (lambda (item total) (+ total (procedure item))) 0.0 items))

(define (list-payment-times maturity)
  (unfold (lambda (time) (<= time 0.0)) values (lambda (time) (- time 1.0)) maturity))

;; The index has grown by 3% a year before time 0.
(define (value-swap discount index notional fixed-rate maturity)
  (define (get-fixing time) (if (< time 0.0) (expt 1.03 time) (index time)))
  (* notional
     (sum-over (lambda (time)
                 (* (discount time)
                    (- (/ (get-fixing time) (get-fixing (- time 1.0))) 1.0 fixed-rate)))
               (list-payment-times maturity))))

(define (value-book nominal-curve inflation-curve)
  (let ((discount (make-discount-curve nominal-curve))
        (index (make-index-curve inflation-curve)))
    (sum-over (lambda (row) (apply value-swap discount index row)) input-rows)))

(define (run-kernel)
  (let* ((nominal-curve (make-linear-curve pillars nominal-rates))
         (inflation-curve (make-linear-curve pillars inflation-rates))
         (base-value (value-book nominal-curve inflation-curve)))
    (list base-value
          (- (value-book (shift-curve nominal-curve 1e-4) inflation-curve) base-value)
          (- (value-book nominal-curve (shift-curve inflation-curve 1e-4)) base-value))))
