;; `cholesky` raises for infinite input, as `linear-solve` does. With an infinite variance
;; it returns a factor in which the covariance 0.5 has become 0.0. The control has a NaN.
;; case: severity=3
(define variance (if (get-environment-variable "CASE_CONTROL") +nan.0 +inf.0))
(define actual
  (guard (raised ((error-object? raised) 'error))
    (cholesky (list (list variance 0.5) (list 0.5 1.0)))))
(format #t "expected: error~%actual: ~s~%" actual)
(exit (eq? actual 'error))
