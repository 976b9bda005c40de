;; Values European swaptions with Bachelier's formula on a bilinear volatility matrix, and
;; allocates each vega to the matrix's nodes. A row is (notional strike expiry tenor side).
;; Returns the book's value, then the vegas by expiry and tenor.

(define-record-type swaption
  (make-swaption notional strike expiry tenor payer?)
  swaption?
  (notional swaption-notional)
  (strike swaption-strike)
  (expiry swaption-expiry)
  (tenor swaption-tenor)
  (payer? swaption-payer?))

(define book
  (list->vector
   (map (match-lambda
          ((notional strike expiry tenor side)
           (make-swaption notional strike expiry (exact (floor tenor)) (< side 0.5))))
        input-rows)))

(define expiries #(0.25 0.5 1.0 2.0 5.0 10.0))
(define tenors #(1.0 2.0 5.0 10.0 20.0))
(define volatilities
  (vector-map (lambda (expiry)
                (vector-map (lambda (tenor) (- 0.011 (* 0.0002 expiry) (* 0.0001 tenor))) tenors))
              expiries))

(define (compute-discount time) (exp (- (* time (+ 0.03 (* 0.0003 time))))))

;; Returns the index of the segment of `axis` that contains `x`, and the weight of its right end.
(define (locate-segment axis x)
  (let loop ((index 0))
    (if (and (< index (- (vector-length axis) 2)) (> x (vector-ref axis (+ index 1))))
        (loop (+ index 1))
        (values index (/ (- x (vector-ref axis index))
                         (- (vector-ref axis (+ index 1)) (vector-ref axis index)))))))

(define (compute-annuity expiry tenor)
  (do ((year 1 (+ year 1))
       (annuity 0.0 (+ annuity (compute-discount (+ expiry year)))))
      ((> year tenor) annuity)))

;; Returns the value and the vega.
(define (price-swaption trade volatility)
  (let* ((expiry (swaption-expiry trade))
         (annuity (compute-annuity expiry (swaption-tenor trade)))
         (forward (/ (- (compute-discount expiry)
                        (compute-discount (+ expiry (swaption-tenor trade))))
                     annuity))
         (moneyness (* (if (swaption-payer? trade) 1 -1) (- forward (swaption-strike trade))))
         (deviation (* volatility (sqrt expiry)))
         (d (/ moneyness deviation))
         (density (* 0.3989422804014327 (exp (* -0.5 d d))))
         (scale (* (swaption-notional trade) annuity)))
    (values (* scale (+ (* moneyness (normal-cdf d)) (* deviation density)))
            (* scale (sqrt expiry) density))))

(define (run-kernel)
  (define vegas (vector-map (lambda (_) (make-vector (vector-length tenors) 0.0)) expiries))
  (define total 0.0)
  (define (get-volatility row column) (vector-ref (vector-ref volatilities row) column))
  (define (add-vega! row column amount)
    (let ((buckets (vector-ref vegas row)))
      (vector-set! buckets column (+ (vector-ref buckets column) amount))))
  (vector-for-each
   (lambda (trade)
     (let*-values (((i u) (locate-segment expiries (swaption-expiry trade)))
                   ((j v) (locate-segment tenors (swaption-tenor trade)))
                   ((value vega)
                    (price-swaption trade (+ (* (- 1 u) (- 1 v) (get-volatility i j))
                                             (* (- 1 u) v (get-volatility i (+ j 1)))
                                             (* u (- 1 v) (get-volatility (+ i 1) j))
                                             (* u v (get-volatility (+ i 1) (+ j 1)))))))
       (set! total (+ total value))
       (add-vega! i j (* (- 1 u) (- 1 v) vega))
       (add-vega! i (+ j 1) (* (- 1 u) v vega))
       (add-vega! (+ i 1) j (* u (- 1 v) vega))
       (add-vega! (+ i 1) (+ j 1) (* u v vega))))
   book)
  (cons total (append-map vector->list (vector->list vegas))))
