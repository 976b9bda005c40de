;; `read-csv` returns the header and every data row, or raises. In a file of two columns whose header
;; has a date, or pandas' "Unnamed: 0", it discards the header and takes the first data row for it.
;; The control has plain column names.
;; case: severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (count-rows header rows)
  (guard (raised (#t 'error))
    (table-row-count (read-csv (open-input-string (string-append header "\n" rows))))))
(define actual
  (list (count-rows (if is-control "ticker,close" "ticker,2027-01-04")
                    "IBM,halted\nXOM,1.5\nBP,2.5\n")
        (count-rows (if is-control "bond,maturity" "Unnamed: 0,maturity")
                    "A,PERP\nB,2030-01-04\nC,2031-01-04\n")))
(format #t "expected: 3 rows or an error from each file~%actual: ~s~%" actual)
(exit (every (lambda (row-count) (and (memv row-count '(3 error)) #t)) actual))
