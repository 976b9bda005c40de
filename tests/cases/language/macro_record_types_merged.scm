;; Macros are hygienic and each `define-record-type` makes a distinct type, so two uses of a
;; macro whose template introduces the type name give two types.
;; case: severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define-syntax define-currency
  (syntax-rules ()
    ((_ constructor predicate accessor) (define-currency currency constructor predicate accessor))
    ((_ type constructor predicate accessor)
     (define-record-type type (constructor amount) predicate (amount accessor)))))
(define-currency usd usd? usd-amount)
(define-currency eur eur? eur-amount)
(define-currency <gbp> gbp gbp? gbp-amount)

(when (usd? (if is-control (gbp 1) (eur 1)))
  (format #t "expected: usd? is #f for another currency~%actual: #t~%")
  (exit 1))
