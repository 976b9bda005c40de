;; docs/sql.md: exact numbers are DECIMAL(38, s). A median of another column does not change the
;; text of a decimal. The control computes the maximum.
;; case: severity=1
(define aggregate (if (get-environment-variable "CASE_CONTROL") "max" "median"))
(define actual
  (caar (table->rows
         (sql (format "SELECT strike::VARCHAR, ~a(size) FROM options GROUP BY strike" aggregate)
              `((options . ,(make-table '((strike 205/2) (size 3)))))))))
(format #t "expected: \"102.5\"~%actual: ~s~%" actual)
(exit (equal? actual "102.5"))
