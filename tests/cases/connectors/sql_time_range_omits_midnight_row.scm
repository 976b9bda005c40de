;; docs/sql.md: timestamps are text, which needs a cast only "for arithmetic". A filter from the
;; start of a day selects the hourly bar at midnight of a Parquet file. The control casts it.
;; case: severity=1
(define key (if (get-environment-variable "CASE_CONTROL") "time::TIMESTAMP" "time"))
(define port (open-output-bytevector))
(write-parquet (make-table '((time "2027-01-08 00:00:00" "2027-01-08 01:00:00") (volume 5 7)))
               port
               '((time . timestamp)))
(define bars (read-parquet (open-input-bytevector (get-output-bytevector port))))
(define actual
  (table->rows (sql (format "SELECT sum(volume) FROM bars WHERE ~a >= '2027-01-08 00:00:00'" key)
                    `((bars . ,bars)))))
(format #t "expected: ((12))~%actual: ~s~%" actual)
(exit (equal? actual '((12))))
