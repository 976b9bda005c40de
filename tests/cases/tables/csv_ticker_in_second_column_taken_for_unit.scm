;; `read-csv` keeps a first data row with a missing price and the ticker BP in column 2 (FILE2, FILE3).
;; case: severity=1
(define text
  (if (get-environment-variable "CASE_CONTROL")
      "price,ticker\n,IBM\n1.5,7203\n2.5,6758\n"
      "price,ticker\n,BP\n1.5,7203\n2.5,6758\n"))
(define row-count
  (guard (raised ((error-object? raised) 'error)) (table-row-count (read-csv (open-input-string text)))))
(format #t "expected: one of (3 error)~%actual: ~s~%" row-count)
(exit (pair? (memv row-count '(3 error))))
