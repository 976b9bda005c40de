;; A top-level record type is identified by its library, name and fields, so a stored record stays
;; readable after the use of a macro that names the type has gained a modifier. The control repeats
;; the use unchanged.
;; case: severity=3
(define-syntax define-quote-type
  (syntax-rules ()
    ((_ constructor procedure ...)
     (define-record-type market-quote (constructor price) market-quote? (price procedure ...)))))
(eval '(define-quote-type make-quote get-price))
(eval '(dataset-put! 'latest-quote (make-quote 101.5)))
(eval (if (get-environment-variable "CASE_CONTROL")
          '(define-quote-type make-quote get-price)
          '(define-quote-type make-quote get-price set-price!)))
(define actual
  (guard (raised ((error-object? raised) (error-object-message raised)))
    (eval '(get-price (dataset-ref 'latest-quote)))))
(format #t "expected: 101.5~%actual: ~s~%" actual)
(exit (eqv? actual 101.5))
