;; The book is a table. Each task looks up the latest version of its underlying's dataset.

(define trades
  (rows->table '(desk underlying strike expiry quantity)
               (map (lambda (trade)
                      (match trade
                        (($ position desk underlying strike expiry quantity)
                         (list desk underlying strike expiry quantity))))
                    book)))

(define (compute-profits volatility)
  (sum-vectors
   (parallel-map (lambda (group)
                   (revalue-positions
                    (dataset-ref (dataset-latest (list 'shape-spots (car group))))
                    (map (lambda (row) (apply make-position row)) (table->rows (cdr group)))
                    volatility))
                 (table-group-by trades 'underlying))))
