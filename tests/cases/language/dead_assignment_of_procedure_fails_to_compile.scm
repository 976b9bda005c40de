;; A local procedure compiles if its only `set!` is in dead code, and its scope has a call that may
;; return twice. The control has no `set!`.
;; case: severity=3
(define assignment (if (get-environment-variable "CASE_CONTROL") #f '(set! log-price list)))
(define (apply-twice procedure x) (procedure (procedure x)))
(define actual
  (guard (raised ((error-object? raised) (error-object-message raised)))
    (eval `(let ((log-price (lambda (price) price)))
             (when #f ,assignment)
             (log-price (+ 1 (apply-twice square 3)))))))
(format #t "expected: 82~%actual: ~s~%" actual)
(exit (eqv? actual 82))
