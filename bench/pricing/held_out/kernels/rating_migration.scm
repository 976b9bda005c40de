;; Lifetime expected credit loss, with rating transitions that are conditional on a macro factor.
;; Style: purely functional, with matrices as lists of lists.

(define rating-count 7)
(define correlation 0.15)
(define exposures '(50.0 120.0 260.0 310.0 170.0 70.0 20.0))

;; Each row has the upper thresholds of default, then of the ratings from the worst to the best.
(define thresholds
  (list-tabulate rating-count
                 (lambda (from)
                   (list-tabulate rating-count
                                  (lambda (to) (- (* 1.1 (+ from to -6)) 0.9))))))

(define (sum numbers) (fold + 0 numbers))

;; Returns the probabilities of the ratings from the best to the worst, then that of default.
(define (condition-row row factor)
  (let ((cumulative (map (lambda (threshold)
                           (normal-cdf (/ (- threshold (* (sqrt correlation) factor))
                                          (sqrt (- 1 correlation)))))
                         row)))
    (reverse (map - (append cumulative '(1.0)) (cons 0.0 cumulative)))))

(define (migrate exposures matrix)
  (map (lambda (column) (sum (map * exposures column))) (apply map list matrix)))

(define (compute-lifetime-loss exposures factors)
  (if (null? factors)
      0
      (let ((next (migrate exposures (map (lambda (row) (condition-row row (car factors)))
                                          thresholds))))
        (/ (+ (* 0.45 (last next)) (compute-lifetime-loss (drop-right next 1) (cdr factors)))
           1.04))))

(define (run-kernel)
  (let ((losses (map (lambda (factors) (compute-lifetime-loss exposures factors)) input-rows)))
    (list (mean losses) (quantile losses 0.99))))
