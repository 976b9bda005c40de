;; Hash table updates and lookups with fixnum keys.
(define (run-kernel operation-count)
  (let ((table (make-hash-table eqv?)))
    (do ((index 0 (+ index 1))) ((= index operation-count))
      (hash-table-update!/default table (modulo (* index 7919) 50021)
                                  (lambda (total) (+ total index)) 0))
    (do ((index 0 (+ index 1))
         (sum 0 (+ sum (hash-table-ref/default table (modulo index 60000) 1))))
        ((= index operation-count) sum))))
