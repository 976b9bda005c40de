;; SA-CCR exposure at default of interest rate swaps and swaptions, by netting set.
;; Style: translated from Python, with association lists and nested hash tables.

(define trades
  (map (match-lambda
         ((counterparty currency notional start tenor value kind moneyness)
          `((counterparty . ,(string-append "CP" (number->string (exact (floor counterparty)))))
            (currency . ,(list-ref '(usd eur gbp jpy chf) (exact (floor currency))))
            (notional . ,notional) (start . ,start) (end . ,(+ start tenor)) (value . ,value)
            (moneyness . ,(and (< kind 0.25) moneyness)))))
       input-rows))

(define (get-field trade name) (cdr (assq name trade)))

(define (compute-effective-notional trade)
  (let* ((start (get-field trade 'start))
         (end (get-field trade 'end))
         (moneyness (get-field trade 'moneyness))
         (duration (/ (- (exp (* -0.05 start)) (exp (* -0.05 end))) 0.05))
         (delta (if moneyness
                    (normal-cdf (/ (+ (log moneyness) (* 0.125 start)) (* 0.5 (sqrt start))))
                    1)))
    (* delta (get-field trade 'notional) duration (sqrt (min end 1)))))

(define (compute-add-on buckets)
  (match buckets
    (#(short medium long)
     (* 0.005 (sqrt (+ (square short) (square medium) (square long)
                       (* 1.4 short medium) (* 1.4 medium long) (* 0.6 short long)))))))

(define (get-or-insert! table key make-value)
  (hash-table-ref table key
                  (lambda () (let ((value (make-value))) (hash-table-set! table key value) value))))

(define (run-kernel)
  (define market-values (make-hash-table))
  (define netting-sets (make-hash-table))
  (for-each
   (lambda (trade)
     (let* ((counterparty (get-field trade 'counterparty))
            (hedging-sets (get-or-insert! netting-sets counterparty make-hash-table))
            (buckets (get-or-insert! hedging-sets (get-field trade 'currency)
                                     (lambda () (make-vector 3 0.0))))
            (end (get-field trade 'end))
            (bucket (cond ((< end 1) 0) ((<= end 5) 1) (else 2))))
       (vector-set! buckets bucket
                    (+ (vector-ref buckets bucket) (compute-effective-notional trade)))
       (hash-table-update!/default market-values counterparty
                                   (lambda (total) (+ total (get-field trade 'value))) 0.0)))
   trades)
  (list (hash-table-fold
         netting-sets
         (lambda (counterparty hedging-sets total)
           (let* ((add-on (apply + (map compute-add-on (hash-table-values hedging-sets))))
                  (value (hash-table-ref market-values counterparty))
                  (multiplier (min 1 (+ 0.05 (* 0.95 (exp (/ value (* 1.9 add-on))))))))
             (+ total (* 1.4 (+ (max value 0) (* multiplier add-on))))))
         0.0)))
