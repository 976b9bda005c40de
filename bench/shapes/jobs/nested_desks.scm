;; An async per desk, a parallel-map over its underlyings, and a with-dataset in each task.

(define (revalue-desk positions volatility)
  (sum-vectors
   (parallel-map (lambda (group)
                   (with-dataset (get-dataset-name (car group))
                                 (lambda (spots) (revalue-positions spots (cdr group) volatility))))
                 (group-positions position-underlying positions))))

(define (compute-profits volatility)
  (let ((tasks (map (lambda (desk) (async (lambda () (revalue-desk (cdr desk) volatility))))
                    (group-positions position-desk book))))
    (sum-vectors (map await tasks))))
