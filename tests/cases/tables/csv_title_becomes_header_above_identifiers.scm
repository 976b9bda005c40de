;; `read-csv` finds the header below a title of two cells, or raises, if the identifiers in the first
;; column start with its name. The control has other identifiers.
;; case: severity=1
(define prefix (if (get-environment-variable "CASE_CONTROL") "B" "Bond"))
(define text
  (string-append "Desk,FX\nBond,Maturity\n" prefix "1,2027-01-08\n" prefix "2,2028-01-08\n"
                 prefix "3,2029-01-08\n" prefix "4,2030-01-08\n"))
(define actual
  (guard (raised ((error-object? raised) 4))
    (table-row-count (read-csv (open-input-string text)))))
(format #t "expected: 4 rows, or an error~%actual: ~s rows~%" actual)
(exit (= actual 4))
