;; The default count distribution of 125 names by recursion, integrated over 100 factor values.
;; Style: lists, with append and map over two of them.

(define thresholds (list-tabulate 125 (lambda (index) (draw-uniform 1 index -2.3 -1.3))))

(define (add-name probability distribution)
  (map (lambda (survived defaulted) (+ (* survived (- 1 probability)) (* defaulted probability)))
       (append distribution '(0.0))
       (cons 0.0 distribution)))

(define (compute-distribution market)
  (fold add-name '(1.0)
        (map (lambda (threshold) (normal-cdf (/ (- threshold (* 0.6 market)) 0.8))) thresholds)))

(define (run-kernel)
  (apply map +
         (map (lambda (market)
                (let ((weight (* 0.08 0.3989422804014327 (exp (* -0.5 market market)))))
                  (map (lambda (mass) (* weight mass)) (compute-distribution market))))
              (iota 100 -3.96 0.08))))
