;; `read-csv` skips a padded trailer, or raises, also if the table starts in the second column.
;; case: severity=1
(define text ",ticker,quantity\n,IBM,10\n,AAPL,20\n,End of report,\n")
(define actual
  (guard (raised ((error-object? raised) 2))
    (table-row-count (read-csv (open-input-string text)))))
(format #t "expected: 2 rows, or an error~%actual: ~s rows~%" actual)
(exit (= actual 2))
