;; The EWMA covariance matrix of 60 assets over 750 days.
;; Style: a vector of vectors, updated through accessor procedures.

(define asset-count 60)
(define decay 0.94)
(define history
  (list-tabulate 750 (lambda (day)
                       (vector-tabulate
                        (lambda (asset) (draw-uniform 1 (+ (* day asset-count) asset) -0.02 0.02))
                        asset-count))))

(define (matrix-ref matrix row column) (vector-ref (vector-ref matrix row) column))
(define (matrix-set! matrix row column value) (vector-set! (vector-ref matrix row) column value))

(define (update-covariance! covariance returns)
  (do ((i 0 (+ i 1))) ((= i asset-count))
    (do ((j 0 (+ j 1))) ((= j asset-count))
      (matrix-set! covariance i j
                   (+ (* decay (matrix-ref covariance i j))
                      (* (- 1 decay) (vector-ref returns i) (vector-ref returns j)))))))

(define (run-kernel)
  (let ((covariance (vector-tabulate (lambda (row) (make-vector asset-count 0.0)) asset-count)))
    (for-each (lambda (returns) (update-covariance! covariance returns)) history)
    (append-map vector->list (vector->list covariance))))
