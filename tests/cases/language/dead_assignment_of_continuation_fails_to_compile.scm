;; A procedure compiles if it assigns the variable of a `call/cc` only in dead code. The control
;; has no assignment.
;; case: severity=3
(define is-control (get-environment-variable "CASE_CONTROL"))
(define source
  `(lambda (is-done?)
     (call/cc (lambda (return)
                ,(if is-control #f '(when #f (set! return values)))
                (when (is-done?) (return 1))
                2))))
(define actual
  (guard (raised ((error-object? raised) (error-object-message raised)))
    ((eval source) (lambda () #t))))
(format #t "expected: 1~%actual: ~a~%" actual)
(exit (eqv? actual 1))
