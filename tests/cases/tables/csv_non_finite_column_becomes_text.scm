;; Floats from `write-csv` read back with the same bits. A column with no finite
;; value reads back as strings. The control has one finite value.
;; case: severity=3
(define expected (vector +inf.0 (if (get-environment-variable "CASE_CONTROL") 5.5 +inf.0)))
(define table (make-table (list (cons 'desk #("fx" "rates")) (cons 'limit expected))))
(define text (call-with-output-string (lambda (port) (write-csv table port))))
(define actual (table-column (read-csv (open-input-string text)) 'limit))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? expected actual))
