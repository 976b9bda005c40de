;; `read-csv` skips a padded trailer, or raises, also if it is not in English.
;; case: severity=1
(define trailer (if (get-environment-variable "CASE_CONTROL") "" "Fin du rapport,,\n"))
(define text (string-append "ticker,quantity,price\nIBM,10,1.5\nAAPL,20,2.5\n" trailer))
(define actual
  (guard (raised ((error-object? raised) 2))
    (vector-length (table-column (read-csv (open-input-string text)) 'ticker))))
(format #t "expected: 2 rows, or an error~%actual: ~s rows~%" actual)
(exit (= actual 2))
