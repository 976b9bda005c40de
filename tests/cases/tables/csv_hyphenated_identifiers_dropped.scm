;; `read-csv` keeps a first data row of identifiers with hyphens or lowercase letters (FILE2, FILE3).
;; case: severity=1
(define text
  (if (get-environment-variable "CASE_CONTROL")
      "acct,ref,note\nA100,X22,\n594918104,2588173,hedge\n459200101,2005973,\n"
      "acct,ref,note\nA-100,X-22,\n594918104,2588173,hedge\n459200101,2005973,\n"))
(define row-count
  (guard (raised ((error-object? raised) 'error)) (table-row-count (read-csv (open-input-string text)))))
(format #t "expected: one of (3 error)~%actual: ~s~%" row-count)
(exit (pair? (memv row-count '(3 error))))
