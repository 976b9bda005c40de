;; The expected loss of an equity tranche on 125 names by a Gaussian copula: 8,000 trials.
;; Style: fold over two lists, with one generator in a parameter.

(define current-rng (make-parameter #f))
(define (draw-normal) (rng-normal! (current-rng)))

(define correlation 0.3)
(define thresholds (list-tabulate 125 (lambda (index) (draw-uniform 1 index -2.3 -1.3))))
(define losses (list-tabulate 125 (lambda (index) (draw-uniform 2 index 0.4 0.8))))

(define (simulate-loss)
  (let ((market (draw-normal)))
    (fold (lambda (threshold loss total)
            (if (< (+ (* (sqrt correlation) market) (* (sqrt (- 1 correlation)) (draw-normal)))
                   threshold)
                (+ total loss)
                total))
          0 thresholds losses)))

(define (run-kernel)
  (parameterize ((current-rng (make-rng 1)))
    (list (mean (map (lambda (trial) (min 5.0 (simulate-loss))) (iota 8000))))))
