;; docs/sql.md: a query keeps the digits of decimals. A product of 21 digits fits DECIMAL(38, s),
;; also if the query filters another column with an IN subquery. The control lists the values.
;; case: severity=3
(define condition
  (if (get-environment-variable "CASE_CONTROL") "('fx')" "(SELECT desk FROM desks)"))
(define tables
  `((trades . ,(make-table '((desk "fx") (notional #e2500000.25) (price #e99.1234)
                             (rate #e1.087654))))
    (desks . ,(make-table '((desk "fx"))))))
(define expected `((,(* #e2500000.25 #e99.1234 #e1.087654))))
(define actual
  (guard (raised (#t (error-object-message raised)))
    (table->rows
     (sql (string-append "SELECT sum(notional * price * rate) FROM trades WHERE desk IN " condition)
          tables))))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? actual expected))
