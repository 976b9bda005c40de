;; `read-csv` keeps a first data row with two alphanumeric identifiers and an empty cell.
;; Promises: FILE2, FILE3. Cause: continues_header (src/data/csv/header_rows.cpp) takes two text
;; cells above numbers, beside an empty text cell, for a second header row, and discards it.
;; case: severity=1
(define first-row (if (get-environment-variable "CASE_CONTROL") "38259P508,B020QX2,core" "38259P508,B020QX2,"))
(define text (string-append "cusip,sedol,note\n" first-row "\n594918104,2588173,hedge\n459200101,2005973,\n"))
(define table (guard (raised ((error-object? raised) #f)) (read-csv (open-input-string text))))
(format #t "expected: 3 rows, or an error~%actual: ~s~%" (if table (table->alist table) 'error))
(exit (or (not table) (= (table-row-count table) 3)))
