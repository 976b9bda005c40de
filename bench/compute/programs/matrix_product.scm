;; Nested loops over f64vectors.
(define order 120)

(define (multiply-matrices left right)
  (let ((product (make-f64vector (* order order) 0.0)))
    (do ((row 0 (+ row 1))) ((= row order) product)
      (do ((column 0 (+ column 1))) ((= column order))
        (do ((index 0 (+ index 1))
             (sum 0.0 (+ sum (* (f64vector-ref left (+ (* row order) index))
                                (f64vector-ref right (+ (* index order) column))))))
            ((= index order) (f64vector-set! product (+ (* row order) column) sum)))))))

(define (run-kernel round-count)
  (let ((matrix (make-f64vector (* order order) 0.0)))
    (do ((index 0 (+ index 1))) ((= index (* order order)))
      (f64vector-set! matrix index (/ (modulo index 7) (* 3.0 order))))
    (do ((index 0 (+ index 1))
         (power matrix (multiply-matrices power matrix)))
        ((= index round-count) (f64vector-ref power 5)))))
