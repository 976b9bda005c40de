;; `read-csv` keeps a first data row whose ticker is also a unit (BP, USD) and whose price is missing.
;; Promises: FILE2, FILE3. Cause: continues_header (src/data/csv/header_rows.cpp) takes the row
;; for units, because the other tickers are numbers, although the price column has no unit.
;; case: severity=1
(define first-row (if (get-environment-variable "CASE_CONTROL") "IBM," "BP,"))
(define text (string-append "ticker,price\n" first-row "\n7203,1.5\n6758,2.5\n"))
(define table (guard (raised ((error-object? raised) #f)) (read-csv (open-input-string text))))
(format #t "expected: 3 rows, or an error~%actual: ~s~%" (if table (table->alist table) 'error))
(exit (or (not table) (= (table-row-count table) 3)))
