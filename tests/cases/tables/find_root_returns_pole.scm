;; `find-root` raises at a pole. x^3 / (x - 1.1) has no root in [0.5, `upper`].
;; The control has a lower `upper`, at which the function is small.
;; case: severity=1
(define upper (if (get-environment-variable "CASE_CONTROL") 2 1000))
(define (evaluate-function x) (/ (* x x x) (- x 1.1)))
(define actual
  (guard (raised ((error-object? raised) 'error))
    (let ((root (find-root evaluate-function 0.5 upper 1e-4)))
      (list 'root root 'value (evaluate-function root)))))
(format #t "expected: error~%actual: ~s~%" actual)
(exit (eq? actual 'error))
