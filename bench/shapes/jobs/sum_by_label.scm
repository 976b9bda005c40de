;; Each task returns a hash table from scenario labels to profits, which the cluster adds.

(define labels (vector-tabulate (lambda (index) (format "day-~a" index)) scenario-count))

(define (compute-profits volatility)
  (define (tabulate-profits spots positions)
    (let ((profits (make-hash-table)))
      (vector-for-each (lambda (label profit) (hash-table-set! profits label profit))
                       labels (revalue-positions spots positions volatility))
      profits))
  (let ((totals (dataset-sum tabulate-profits dataset-names sub-books)))
    (vector-map (lambda (label) (hash-table-ref totals label)) labels)))
