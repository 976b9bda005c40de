;; Putting an `equal?` value restores a dropped dataset, also if it is a hash table whose cyclic keys
;; were inserted in another order. The control uses the same order.
;; case: severity=3
(define (make-table keys)
  (let ((table (make-hash-table)))
    (for-each (lambda (key) (hash-table-set! table (circular-list key) key)) keys)
    table))

(dataset-put! 'table (make-table '(1 2)))
(dataset-drop! 'table)
(dataset-put! 'table (make-table (if (get-environment-variable "CASE_CONTROL") '(1 2) '(2 1))))
