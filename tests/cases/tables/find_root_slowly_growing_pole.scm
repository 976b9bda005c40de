;; `find-root` raises if the search ends at a pole. It returns the point at which the reciprocal
;; of a fifth root is unbounded and changes its sign. The control has a simple pole.
;; case: severity=1
(define exponent (if (get-environment-variable "CASE_CONTROL") 1 0.2))
(define (compute-reciprocal-root x)
  (let ((distance (- (* x x) 2)))
    (/ (if (negative? distance) -1 1) (expt (abs distance) exponent))))
(define actual
  (guard (raised ((error-object? raised) 'error)) (find-root compute-reciprocal-root 0 3)))
(format #t "expected: error~%actual: ~s~%" actual)
(exit (eq? actual 'error))
