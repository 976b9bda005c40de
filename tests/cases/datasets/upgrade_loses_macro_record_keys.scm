;; A record that 0.2.0 has stored, whose type is named by a macro, is `equal?` to a new one with the
;; same fields, so a stored hash table finds its keys. The control stores a record of the new type.
;; case: severity=1
(define-syntax define-key-type
  (syntax-rules ()
    ((_ constructor predicate accessor)
     (define-record-type key (constructor id) predicate (id accessor)))))
(define-key-type make-desk desk? desk-id)
;; Version 0.2.0 gave every use of the macro the type that this form defines.
(define-record-type key (make-key id) key? (id key-id))
(define make-stored-desk (if (get-environment-variable "CASE_CONTROL") make-desk make-key))
(define-key-type make-book book? book-id)
(dataset-put! 'exposures (alist->hash-table (list (cons (make-stored-desk 7) 1000000))))

(define exposures (dataset-ref 'exposures))
(define desk (car (hash-table-keys exposures)))
(define expected '(#t #t #f #f 1000000))
(define actual
  (list (desk? desk)
        (equal? desk (make-desk 7))
        (equal? desk (make-desk 8))
        (equal? (make-book 7) (make-desk 7))
        (hash-table-ref/default exposures (make-desk 7) 0)))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (equal? actual expected))
