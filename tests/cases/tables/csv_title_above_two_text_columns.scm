;; `read-csv` skips a title, or raises, also if it has as many cells as a table of only text.
;; case: severity=1
(define title (if (get-environment-variable "CASE_CONTROL") "" "Desk,FX\n"))
(define actual
  (guard (raised ((error-object? raised) '(symbol sector)))
    (table-column-names
      (read-csv (open-input-string (string-append title "symbol,sector\nIBM,Tech\nBP,Energy\n"))))))
(format #t "expected: (symbol sector), or an error~%actual: ~s~%" actual)
(exit (equal? actual '(symbol sector)))
