;; Tail probability and mean of compound Poisson operational losses, by Panjer's recursion.
;; Style: an actuary's f64vectors, with a named let for each sum.

(define grid-size 2500)

(define (discretize-lognormal mu sigma)
  (define (compute-cdf x) (if (<= x 0) 0.0 (normal-cdf (/ (- (log x) mu) sigma))))
  (f64vector-tabulate (lambda (k) (- (compute-cdf (+ k 0.5)) (compute-cdf (- k 0.5)))) grid-size))

(define (compute-aggregate frequency severity)
  (let ((density (make-f64vector grid-size 0.0)))
    (f64vector-set! density 0 (exp (* frequency (- (f64vector-ref severity 0) 1))))
    (do ((n 1 (+ n 1))) ((= n grid-size) density)
      (let loop ((k 1) (sum 0.0))
        (if (<= k n)
            (loop (+ k 1) (+ sum (* k (f64vector-ref severity k) (f64vector-ref density (- n k)))))
            (f64vector-set! density n (* (/ frequency n) sum)))))))

(define (run-kernel)
  (append-map
   (lambda (cell)
     (let ((density (compute-aggregate (car cell) (discretize-lognormal (cadr cell) (caddr cell)))))
       (list (- 1 (f64vector-fold + 0.0 (f64vector-copy density 0 500)))
             (dot-product density (f64vector-tabulate inexact grid-size)))))
   input-rows))
