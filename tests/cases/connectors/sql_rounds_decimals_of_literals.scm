;; docs/sql.md: a query that combines decimals of different scales keeps their digits or raises,
;; also if the decimals come from literals and casts only. The total 5.0 is not 5.04, and the median
;; of the mid prices 100.5 and 101.0 is 100.75. The control has 0.5 in a column.
;; case: severity=1
(define halves (if (get-environment-variable "CASE_CONTROL") '((half 1/2 1/2)) '()))
(define quotes (make-table `((size 4 6) (bid 100 100) (ask 101 102) ,@halves)))
(define (run-query query)
  (guard (raised (#t 'error)) (caar (table->rows (sql query `((quotes . ,quotes)))))))
(define half (if (null? halves) "0.5" "half"))
(define is-member (run-query (format "SELECT sum(size * ~a) IN (SELECT 5.04) FROM quotes" half)))
(define middle (run-query (format "SELECT median((bid + ask) * ~a) FROM quotes" half)))
(format #t "expected: #f and 403/4, or errors~%actual: ~s and ~s~%" is-member middle)
(exit (and (memv is-member '(#f error)) (memv middle '(403/4 error)) #t))
