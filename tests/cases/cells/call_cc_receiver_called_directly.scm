;; A local procedure that is passed to `call/cc` may also be called with a procedure that
;; returns. It then runs the statements after the call of its parameter.
;; The control passes a wrapper to `call/cc`.
;; case: severity=1
(define-syntax define-validator
  (syntax-rules ()
    ((_ name check-trades receiver)
     (define (name trades is-strict)
       (define total 0)
       (define (check-trades report)
         (when (any negative? trades) (report 'negative-trade))
         (set! total (apply + trades))
         'done)
       (let ((result (if is-strict (call/cc receiver) (check-trades (lambda (warning) warning)))))
         (list result total))))))
(define-validator validate-directly check-trades check-trades)
(define-validator validate-with-wrapper check-trades (lambda (return) (check-trades return)))
(define validate-trades
  (if (get-environment-variable "CASE_CONTROL") validate-with-wrapper validate-directly))
(define expected '(done 25))
(define actual (validate-trades '(10 -5 20) #f))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? expected actual))
