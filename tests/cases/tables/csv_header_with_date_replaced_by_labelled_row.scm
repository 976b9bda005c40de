;; `read-csv` keeps a header with a date as a name, or raises, if the first row has no date.
;; case: severity=1
(define name (if (get-environment-variable "CASE_CONTROL") "rating" "2027-01-08"))
(define text
  (string-append "maturity," name "\nPerpetual,BBB\n2030-02-01,AA\n2031-02-01,A\n2032-02-01,AA\n"))
(define actual
  (guard (raised ((error-object? raised) 4))
    (table-row-count (read-csv (open-input-string text)))))
(format #t "expected: 4 rows, or an error~%actual: ~s rows~%" actual)
(exit (= actual 4))
