;; SQL2, docs/sql.md: a column in which every value is missing is false in SQL, not null. So on a
;; day without any price, `price IS NULL` selects no row and `count(price)` counts all. Such a
;; column is also false in a Parquet file without `column-types`, and in Python.
;; Cause: a table has no column types, so this column equals one of booleans that are all false.
;; The control has one price.
;; case: severity=1 timeout=20
(define last-price (and (get-environment-variable "CASE_CONTROL") 99.5))
(define quotes (make-table `((ticker "ACME" "BOLT") (price #f ,last-price))))
(define actual
  (guard (error ((error-object? error) '((1))))
    (table->rows (sql "SELECT count(*) FROM quotes WHERE ticker = 'ACME' AND price IS NULL"
                      `((quotes . ,quotes))))))
(unless (equal? actual '((1)))
  (format #t "expected: ((1)), or an error~%actual: ~s~%" actual)
  (exit 1))
