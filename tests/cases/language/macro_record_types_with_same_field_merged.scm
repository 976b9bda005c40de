;; Macros are hygienic, so two uses of a macro whose template introduces a record type's name give
;; two types. They are one type if the first identifier of the form that the user wrote is the same,
;; as a field name may be. The control has two field names.
;; case: severity=1
(define-syntax define-currency
  (syntax-rules ()
    ((_ constructor predicate field)
     (begin (define-record-type currency (make-currency field) currency? (field get-field))
            (define constructor make-currency)
            (define predicate currency?)))))
(define-currency usd usd? amount)
(define-currency eur eur? amount)
(define-currency gbp gbp? pounds)

(when (usd? (if (get-environment-variable "CASE_CONTROL") (gbp 1) (eur 1)))
  (format #t "expected: usd? is #f for another currency~%actual: #t~%")
  (exit 1))
