;; docs/sql.md: a cast to DECIMAL(38, s) keeps the digits or raises. TRY_CAST of a valid number
;; rounds it, as in DuckDB, or raises; it does not remove the number from a sum.
;; The control casts to a smaller width.
;; case: severity=1
(define width (if (get-environment-variable "CASE_CONTROL") 18 38))
(define actual
  (guard (raised (#t 'error))
    (table->rows (sql (format "SELECT sum(TRY_CAST(amount AS DECIMAL(~a, 2))) FROM trades" width)
                      `((trades . ,(make-table '((amount #e1000.125 #e2.5)))))))))
(format #t "expected: ((100263/100)) or an error~%actual: ~s~%" actual)
(exit (and (member actual '(((100263/100)) error)) #t))
