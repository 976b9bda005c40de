;; `read-csv` keeps the header if the first data row has text for a number and an unnamed comment.
;; Promises: FILE2, FILE3. Cause: find_header (src/data/csv/layout.cpp) takes the header for a
;; title, because it is narrower. In any later row the same text raises.
;; case: severity=1
(define first-row (if (get-environment-variable "CASE_CONTROL") "fx,A,TBD," "fx,A,TBD,check this"))
(define text (string-append "desk,book,pnl,\n" first-row "\nrates,B,5,\ncredit,C,6,\n"))
(define table (guard (raised ((error-object? raised) #f)) (read-csv (open-input-string text))))
(format #t "expected: 3 rows, or an error~%actual: ~s~%" (if table (table->alist table) 'error))
(exit (or (not table) (= (table-row-count table) 3)))
