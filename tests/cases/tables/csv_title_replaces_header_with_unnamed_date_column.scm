;; A title of two cells is above a header whose date column has no name.
;; `read-csv` takes the names from the header, or raises. The control names that column.
;; case: severity=1
(define text
  (string-append "Currency,USD\nsymbol,"
                 (if (get-environment-variable "CASE_CONTROL") "maturity" "")
                 "\nAAPL,2027-01-04\nMSFT,2027-01-05\nBP,2027-01-06\n"))
(define actual
  (guard (raised ((error-object? raised) 'error))
    (table-column-names (read-csv (open-input-string text)))))
(format #t "expected: names that start with symbol, or an error~%actual: ~s~%" actual)
(exit (or (eq? actual 'error) (eq? (car actual) 'symbol)))
