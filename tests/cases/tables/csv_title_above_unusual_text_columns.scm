;; `read-csv` skips a title, or raises, also if it has as many cells as a table of only text
;; whose column names are unusual words.
;; case: severity=1
(define title (if (get-environment-variable "CASE_CONTROL") "" "Desk,FX\n"))
(define actual
  (guard (raised ((error-object? raised) '(rule verdict)))
    (table-column-names
      (read-csv (open-input-string (string-append title "rule,verdict\nLimit,Pass\nRisk,Fail\n"))))))
(format #t "expected: (rule verdict), or an error~%actual: ~s~%" actual)
(exit (equal? actual '(rule verdict)))
