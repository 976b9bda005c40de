;;; The addition of `parallel-sum`; see src/codec/sums/partial_sum.h.

(define (%sum-values terms)
  (%complete-sum (%add-terms terms)))

;;; C++ has added the values of `equal?` keys. A custom equivalence may identify further keys, so the
;;; values of such a table are still unrounded terms for `%add-terms`.
(define (%complete-sum sum-and-custom-tables)
  (for-each %add-equivalent-entries! (cdr sum-and-custom-tables))
  (car sum-and-custom-tables))

(define (%add-equivalent-entries! table)
  (let ((keys (hash-table-keys table)) (terms (hash-table-values table)))
    (hash-table-clear! table)
    (for-each (lambda (key term)
                (hash-table-update!/default table key (lambda (others) (cons term others)) '()))
              keys terms)
    (for-each (lambda (key) (hash-table-update! table key %sum-values)) (hash-table-keys table))))
