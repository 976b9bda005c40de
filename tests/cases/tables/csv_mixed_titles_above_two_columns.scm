;; `read-csv` skips titles with and without a colon above a table of two columns, or raises.
;; case: severity=1
(define title (if (get-environment-variable "CASE_CONTROL") "" "Account:,ABC\nAs of,2027-01-08\n"))
(define text (string-append title "Date,Close\n2027-01-04,1.5\n2027-01-05,2.5\n2027-01-06,3.5\n"))
(define actual
  (guard (raised ((error-object? raised) '(Date Close)))
    (table-column-names (read-csv (open-input-string text)))))
(format #t "expected: (Date Close), or an error~%actual: ~s~%" actual)
(exit (equal? actual '(Date Close)))
