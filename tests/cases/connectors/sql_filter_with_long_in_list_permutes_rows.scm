;; SQL1, docs/sql.md: a table is read in order. A filter of a large table with a long IN list, which
;; DuckDB makes a join, keeps the order of its rows.
;; The control passes one value as a parameter.
;; case: severity=3 threads=4 timeout=40
(define is-control (get-environment-variable "CASE_CONTROL"))
(define times (iota 500000))
(define ticks
  (make-table `((time . ,times) (ticker . ,(map (lambda (time) (format "T~a" (modulo time 20)))
                                                times)))))
(define query (format "SELECT time FROM ticks WHERE ticker IN (~a, 'T2', 'T3', 'T4', 'T5')"
                      (if is-control "?" "'T1'")))
(do ((run-index 0 (+ run-index 1))) ((= run-index 10))
  (let* ((result (sql query `((ticks . ,ticks)) (if is-control '("T1") '())))
         (selected (vector->list (table-column result 'time)))
         (index (list-index > selected (cdr selected))))
    (when index
      (format #t "expected: ascending times~%actual: ~a follows ~a~%"
              (list-ref selected (+ index 1)) (list-ref selected index))
      (exit 1))))
