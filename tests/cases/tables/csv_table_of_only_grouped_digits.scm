;; Text survives `write-csv` and `read-csv`, also if every cell looks like a number with a comma.
;; case: severity=1
(define table
  (make-table `((ids "101,102" ,(if (get-environment-variable "CASE_CONTROL") "103" "103,104")))))
(define actual
  (read-csv (open-input-string (call-with-output-string (lambda (port) (write-csv table port))))))
(format #t "expected: ~s~%actual: ~s~%" (table->rows table) (table->rows actual))
(exit (equal? actual table))
