;; SQL1, docs/sql.md: a query reaches only `tables`, by their names. With the tables `prices` and
;; `eod.prices`, `FROM eod.prices` reads that table or raises, and never reads `prices`.
;; The control quotes the name.
;; case: severity=1 timeout=20
(define name (if (get-environment-variable "CASE_CONTROL") "\"eod.prices\"" "eod.prices"))
(define tables `((prices . ,(make-table '((ticker "ACME") (price 105))))
                 (eod.prices . ,(make-table '((ticker "ACME") (price 100))))))
(define query (format "SELECT a.price - b.price FROM prices a JOIN ~a b USING (ticker)" name))
(define expected '((5)))
(define actual
  (guard (error ((error-object? error) expected)) (table->rows (sql query tables))))
(unless (equal? expected actual)
  (format #t "expected: ~s, or an error~%actual: ~s~%" expected actual)
  (exit 1))
