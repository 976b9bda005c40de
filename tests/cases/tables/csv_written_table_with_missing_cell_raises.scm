;; `read-csv` reads what `write-csv` wrote for a table of two columns with a missing first date, or
;; with a missing cell beside a long name in the last row. The control has no missing cells.
;; case: severity=3
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (check-round-trip columns)
  (let* ((table (make-table columns))
         (text (call-with-output-string (lambda (port) (write-csv table port))))
         (actual (guard (raised ((error-object? raised) (error-object-message raised)))
                   (table->alist (read-csv (open-input-string text))))))
    (format #t "expected: ~s~%actual: ~s~%" (table->alist table) actual)
    (equal? actual (table->alist table))))
(define results
  (map check-round-trip
       `(((symbol "AAPL" "MSFT" "BP") (maturity ,(if is-control "2027-01-01" "")
                                                "2027-01-02" "2027-01-03"))
         ((issuer "Apple Inc" "BP" "Bank of New York Mellon")
          (spread 1.5 2.5 ,(and is-control 3.5))))))
(exit (every values results))
