;; One task per scenario, which calls dataset-ref for each position of the captured book.

(define (get-spot position scenario)
  (vector-ref (dataset-ref (get-dataset-name (position-underlying position))) scenario))

(define (compute-profits volatility)
  (list->vector
   (parallel-map (lambda (scenario)
                   (apply + (map (lambda (position)
                                   (compute-profit position (get-spot position scenario) volatility))
                                 book)))
                 (iota scenario-count))))
