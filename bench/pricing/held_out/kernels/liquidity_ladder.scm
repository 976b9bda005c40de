;; The maturity ladder of a book of amortizing and bullet loans: contractual inflows by currency
;; and time bucket. A row is (currency principal rate months kind). Returns each currency's
;; cumulative inflows.

(define currencies '(usd eur gbp jpy chf))
;; The last month of each bucket.
(define bucket-ends '(1 3 6 12 24 36 60 120))

(define loans
  (map (match-lambda
         ((currency principal rate months kind)
          `((currency . ,(list-ref currencies (exact (floor currency))))
            (principal . ,principal)
            (rate . ,rate)
            (months . ,(exact (floor months)))
            (kind . ,(cond ((< kind 0.5) 'annuity) ((< kind 0.8) 'linear) (else 'bullet))))))
       input-rows))

(define (get-field loan name) (cdr (assq name loan)))

(define bucket-by-month
  (list->vector (map (lambda (month) (list-index (lambda (end) (<= month end)) bucket-ends))
                     (iota (+ (last bucket-ends) 1)))))

(define (add-cash-flows! ladder loan)
  (let* ((principal (get-field loan 'principal))
         (rate (/ (get-field loan 'rate) 12))
         (months (get-field loan 'months))
         (kind (get-field loan 'kind))
         (installment (/ (* principal rate) (- 1 (expt (+ 1 rate) (- months))))))
    (let loop ((month 1) (balance principal))
      (when (<= month months)
        (let* ((interest (* balance rate))
               (repayment (case kind
                            ((annuity) (- installment interest))
                            ((linear) (/ principal months))
                            (else (if (= month months) balance 0.0))))
               (bucket (vector-ref bucket-by-month month)))
          (vector-set! ladder bucket (+ (vector-ref ladder bucket) interest repayment))
          (loop (+ month 1) (- balance repayment)))))))

(define (run-kernel)
  (let ((ladders (make-hash-table eq?)))
    (for-each (lambda (currency)
                (hash-table-set! ladders currency (make-vector (length bucket-ends) 0.0)))
              currencies)
    (for-each (lambda (loan)
                (add-cash-flows! (hash-table-ref ladders (get-field loan 'currency)) loan))
              loans)
    (append-map (lambda (currency)
                  (vector->list (vector-cumulate + 0.0 (hash-table-ref ladders currency))))
                currencies)))
