;; SQL2, docs/sql.md: a query keeps the digits of decimals or raises. The subquery of IN, ANY or ALL
;; is rounded to the scale of the other side if its values need more digits than the product of two
;; of the query's decimals, as a product of three factors does.
;; Cause: DuckDB converts that subquery with its default cast, not with the registered one.
;; The control compares with a scalar subquery.
;; case: severity=1 timeout=20
(define rates (make-table '((rate #e0.0001))))
(define query
  (format "SELECT count(*) FROM rates WHERE rate - rate < ~a (SELECT rate * rate * rate FROM rates)"
          (if (get-environment-variable "CASE_CONTROL") "" "ALL")))
(define actual
  (guard (error ((error-object? error) '((1)))) (table->rows (sql query `((rates . ,rates))))))
(unless (equal? actual '((1)))
  (format #t "expected: ((1)), or an error~%actual: ~s~%" actual)
  (exit 1))
