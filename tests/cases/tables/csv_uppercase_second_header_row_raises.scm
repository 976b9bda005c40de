;; `read-csv` detects a second header row such as ",FY24,FY24", ",Q1,Q1" or ",GB,TB" above integers.
;; case: severity=3
(define text
  (if (get-environment-variable "CASE_CONTROL")
      "item,budget,actual\n,USD,USD\nrent,1,2\nfuel,3,4\n"
      "item,budget,actual\n,FY24,FY24\nrent,1,2\nfuel,3,4\n"))
(define row-count
  (guard (raised ((error-object? raised) 'error)) (table-row-count (read-csv (open-input-string text)))))
(format #t "expected: one of (2)~%actual: ~s~%" row-count)
(exit (pair? (memv row-count '(2))))
