;; `find-root` raises if the search ends at a pole. If a bound is the float next to the pole, as
;; pi/2 is for `tan`, it returns the pole. The control starts further from the pole.
;; case: severity=1
(define lower (if (get-environment-variable "CASE_CONTROL") 1.5707 (/ (acos -1) 2)))
(define actual (guard (raised ((error-object? raised) 'error)) (find-root tan lower 3)))
(format #t "expected: error~%actual: ~s~%" actual)
(exit (eq? actual 'error))
