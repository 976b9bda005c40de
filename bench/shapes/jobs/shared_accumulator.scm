;; Each task adds its profits to a variable of the caller.

(define (compute-profits volatility)
  (let ((total (make-vector scenario-count 0.0)))
    (dataset-map (lambda (spots positions)
                   (let ((profits (revalue-positions spots positions volatility)))
                     (set! total (add-vectors total profits))))
                 dataset-names sub-books)
    total))
