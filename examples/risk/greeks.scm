;; The Greeks of the portfolio, from one `gradient` of the unchanged pricer for each underlying.

(define (shift-position position volatility-shift elapsed-years)
  (if (eq? (position-kind position) 'stock)
      position
      (make-position (position-kind position) (position-quantity position) (position-strike position)
                     (- (position-expiry position) elapsed-years)
                     (+ (position-volatility position) volatility-shift))))

;; Returns the value of `positions`, and its derivatives with respect to a relative change of the
;; spot, a shift of the volatilities and the elapsed years.
(define (differentiate-book shard positions)
  (define (price-shifted-book point)
    (match-let (((spot-change volatility-shift elapsed-years) point))
      (price-positions (map (lambda (position)
                              (shift-position position volatility-shift elapsed-years))
                            positions)
                       (* (shard-spot shard) (+ 1.0 spot-change)))))
  (call-with-values (lambda () (gradient price-shifted-book '(0.0 0.0 0.0))) list))

(define (report-greeks books)
  (match-let (((value (delta vega theta))
               (dataset-sum differentiate-book (map book-shard-name books) (map book-positions books))))
    (display (format "~%Value                    ~12,2F~%" value))
    (display (format "  delta, per 1% of spot  ~12,2F~%" (/ delta 100)))
    (display (format "  vega, per point        ~12,2F~%" (/ vega 100)))
    (display (format "  theta, per day         ~12,2F~%" (/ theta 365)))))
