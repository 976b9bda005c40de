;; Text that looks like a number is quoted by `write-csv`, so that it reads back as text.
;; If the other columns have numeric names, as in a pivot by year, and no values, it reads back as
;; numbers: the identifiers "12.10" and "12.1" become equal. The control has the name y2027.
;; case: severity=1
(define name (if (get-environment-variable "CASE_CONTROL") 'y2027 '|2027|))
(define expected #("12.10" "12.1" "7203"))
(define table (make-table (list (cons 'account expected) (cons name #(#f #f #f)))))
(define text (call-with-output-string (lambda (port) (write-csv table port))))
(define actual (table-column (read-csv (open-input-string text)) 'account))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? expected actual))
