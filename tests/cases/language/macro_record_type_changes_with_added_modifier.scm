;; A record type that a macro's template names belongs to that use of the macro. After the use has
;; gained a modifier, the new accessor raises for a stored record, and the previous one still reads it.
;; The control repeats the use unchanged.
;; case: severity=3
(define-syntax define-quote-type
  (syntax-rules ()
    ((_ constructor procedure ...)
     (define-record-type market-quote (constructor price) market-quote? (price procedure ...)))))
(eval '(define-quote-type make-quote get-price))
(eval '(dataset-put! 'latest-quote (make-quote 101.5)))
(eval '(dataset-put! 'previous-accessor get-price))
(eval (if (get-environment-variable "CASE_CONTROL")
          '(define-quote-type make-quote get-price)
          '(define-quote-type make-quote get-price set-price!)))
(define actual
  (guard (raised ((error-object? raised) (error-object-message raised)))
    (eval '(get-price (dataset-ref 'latest-quote)))))
(define is-expected
  (if (get-environment-variable "CASE_CONTROL")
      (eqv? actual 101.5)
      (and (string? actual) (string-contains actual "of another version"))))
(define previous-price ((dataset-ref 'previous-accessor) (dataset-ref 'latest-quote)))
(format #t "expected: an error for another version, and 101.5~%actual: ~s and ~s~%" actual previous-price)
(exit (and is-expected (eqv? previous-price 101.5)))
