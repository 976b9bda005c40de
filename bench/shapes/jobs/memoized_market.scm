;; One task per scenario. A memoized procedure collects every dataset in a vector.

(define load-market (memoize (lambda () (list->vector (map dataset-ref dataset-names)))))

(define (compute-profits volatility)
  (define (revalue-book scenario)
    (let ((market (load-market)))
      (fold (lambda (position total)
              (let ((spots (vector-ref market (position-underlying position))))
                (+ total (compute-profit position (vector-ref spots scenario) volatility))))
            0.0 book)))
  (list->vector (parallel-map revalue-book (iota scenario-count))))
