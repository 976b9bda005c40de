;; A job that starts again after an upgrade from 0.2.0 can repeat the put of a `column-sum`, and of a
;; record whose type is named by a macro. The control stores the values of 0.3.0.
;; case: severity=3
(define-syntax define-key-type
  (syntax-rules ()
    ((_ constructor predicate accessor)
     (define-record-type key (constructor id) predicate (id accessor)))))
(define-key-type make-desk desk? desk-id)
;; Version 0.2.0 gave every use of the macro the type that this form defines.
(define-record-type key (make-key id) key? (id key-id))
(define make-stored-desk (if (get-environment-variable "CASE_CONTROL") make-desk make-key))
(define column (make-vector 10 0.1))
(dataset-put! 'desk (make-stored-desk 7))
(dataset-put! 'total (if (get-environment-variable "CASE_CONTROL")
                         (column-sum column)
                         (fold + 0 (vector->list column))))

(define actual
  (list (guard (raised (#t 'refused)) (dataset-put! 'desk (make-desk 7)) 'stored)
        (guard (raised (#t 'refused)) (dataset-put! 'total (column-sum column)) 'stored)))
(format #t "expected: (stored stored)~%actual: ~s~%" actual)
(exit (equal? actual '(stored stored)))
