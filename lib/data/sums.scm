;;; The addition of `parallel-sum`; see src/codec/sums/partial_sum.h.

(define (%sum-values terms)
  (%complete-sum (%add-terms terms)))

;;; C++ has added the values of `equal?` keys. A custom equivalence may identify further keys.
(define (%complete-sum sum-and-custom-tables)
  (for-each %add-equivalent-entries! (cdr sum-and-custom-tables))
  (car sum-and-custom-tables))

(define (%add-equivalent-entries! table)
  (let ((keys (hash-table-keys table)) (sums (hash-table-values table)))
    (hash-table-clear! table)
    (for-each (lambda (key sum)
                (hash-table-update!/default table key (lambda (total) (%sum-values (list total sum)))
                                            0))
              keys sums)))
