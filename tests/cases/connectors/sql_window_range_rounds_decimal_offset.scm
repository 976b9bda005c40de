;; docs/sql.md: a query that combines decimals of different scales keeps their digits or raises.
;; The prices 1.01 and 1.02 are not within 0.005 of each other, so each window has one row.
;; The control casts the price to the scale of the offset.
;; case: severity=1
(define key (if (get-environment-variable "CASE_CONTROL") "price::DECIMAL(38, 3)" "price"))
(define actual
  (guard (raised (#t 'error))
    (table->rows
     (sql (string-append "SELECT count(*) OVER (ORDER BY " key
                         " RANGE BETWEEN 0.005 PRECEDING AND 0.005 FOLLOWING) FROM quotes")
          `((quotes . ,(make-table '((price 101/100 102/100)))))))))
(format #t "expected: ((1) (1)) or an error~%actual: ~s~%" actual)
(exit (and (member actual '(((1) (1)) error)) #t))
