;; A name has one value. The plain sum of these terms, which 0.2.0 stored, is 0.0, and `column-sum` is
;; 1.0, so the second put is refused and the first value stays. The control stores `column-sum`.
;; case: severity=3
(define is-control (get-environment-variable "CASE_CONTROL"))
(define column '(1e16 1.0 -1e16))
(dataset-put! 'total (if is-control (column-sum column) (fold + 0 column)))
(define outcome
  (guard (raised ((dataset-error? raised) 'refused)) (dataset-put! 'total (column-sum column)) 'stored))
(define expected (if is-control '(stored 1.0) '(refused 0.0)))
(define actual (list outcome (dataset-ref 'total)))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? expected actual))
