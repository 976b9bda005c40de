;; docs/sql.md: exact numbers are DECIMAL(38, s). A filter with an IN subquery on another column
;; does not change the text of a decimal, so keys that are built from it still join.
;; The control lists the filter's values.
;; case: severity=1
(define condition
  (if (get-environment-variable "CASE_CONTROL") "('fx')" "(SELECT desk FROM desks)"))
(define tables
  `((options . ,(make-table '((desk "fx") (root "ACME") (strike 205/2))))
    (quotes . ,(make-table '((symbol "ACME 102.5") (bid 3))))
    (desks . ,(make-table '((desk "fx"))))))
(define actual
  (table->rows (sql (string-append "SELECT root || ' ' || strike, bid FROM options LEFT JOIN quotes
                                    ON symbol = root || ' ' || strike WHERE desk IN " condition)
                    tables)))
(format #t "expected: ((\"ACME 102.5\" 3))~%actual: ~s~%" actual)
(exit (equal? actual '(("ACME 102.5" 3))))
