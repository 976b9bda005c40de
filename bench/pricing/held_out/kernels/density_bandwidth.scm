;; Leave-one-out log likelihood of a Gaussian kernel density of daily profits, for ten bandwidths.
;; Style: a paper's formula, transcribed with a summation macro and indexes from 1.

(define-syntax sum-over
  (syntax-rules ()
    ((_ (index lower upper) term)
     (let loop ((index lower) (total 0))
       (if (> index upper) total (loop (+ index 1) (+ total term)))))))

(define profits (list->vector (map car input-rows)))
(define sample-count (vector-length profits))
(define pi (acos -1))

(define (get-profit i) (vector-ref profits (- i 1)))

(define (compute-gaussian u) (/ (exp (- (/ (expt u 2) 2))) (sqrt (* 2 pi))))

(define (estimate-density-without i bandwidth)
  (/ (sum-over (j 1 sample-count)
               (if (= j i) 0 (compute-gaussian (/ (- (get-profit i) (get-profit j)) bandwidth))))
     (* (- sample-count 1) bandwidth)))

(define (run-kernel)
  (map (lambda (bandwidth)
         (/ (sum-over (i 1 sample-count) (log (estimate-density-without i bandwidth)))
            sample-count))
       (iota 10 0.2 0.1)))
