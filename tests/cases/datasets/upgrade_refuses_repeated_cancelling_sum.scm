;; A job that starts again after an upgrade from 0.2.0 can repeat the put of a `column-sum` whose terms
;; cancel. The control stores the value of 0.3.0.
;; case: severity=3
(define column '(1e16 1.0 -1e16))
(dataset-put! 'total
              (if (get-environment-variable "CASE_CONTROL") (column-sum column) (fold + 0 column)))
(define actual (guard (raised (#t 'refused)) (dataset-put! 'total (column-sum column)) 'stored))
(format #t "expected: stored~%actual: ~s~%" actual)
(exit (eq? actual 'stored))
