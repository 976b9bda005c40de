;; `read-csv` reads a clean table of two columns whose first row has a word instead of a date.
;; case: severity=3
(define first-cell (if (get-environment-variable "CASE_CONTROL") "2027-01-07" "pending"))
(define text
  (string-append "trade,settled\nT1," first-cell "\nT2,2027-01-08\nT3,2027-01-09\nT4,2027-01-10\n"))
(define actual
  (guard (raised ((error-object? raised) (error-object-message raised)))
    (table-row-count (read-csv (open-input-string text)))))
(format #t "expected: 4 rows~%actual: ~s~%" actual)
(exit (eqv? actual 4))
