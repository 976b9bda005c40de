;; `read-csv` keeps the header if two rows have a comment in an unnamed column (FILE2, FILE3).
;; case: severity=1
(define text
  (if (get-environment-variable "CASE_CONTROL")
      "desk,book,pnl,\nfx,A,TBD,check this\nrates,B,5,\ncredit,C,6,\n"
      "desk,book,pnl,\nfx,A,TBD,check this\nrates,B,5,ok\ncredit,C,6,\n"))
(define row-count
  (guard (raised ((error-object? raised) 'error)) (table-row-count (read-csv (open-input-string text)))))
(format #t "expected: one of (3 error)~%actual: ~s~%" row-count)
(exit (pair? (memv row-count '(3 error))))
