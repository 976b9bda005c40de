;; Volatility of risk-parity portfolios by cyclical coordinate descent, for eight factor volatilities.
;; Style: Fortran, with nested `do` loops, `set!` and a matrix that is a vector of vectors.

(define asset-count (length input-rows))
(define market-betas (list->vector (map first input-rows)))
(define style-betas (list->vector (map second input-rows)))
(define specific-volatilities (list->vector (map third input-rows)))

(define (matrix-ref matrix i j) (vector-ref (vector-ref matrix i) j))
(define (matrix-set! matrix i j value) (vector-set! (vector-ref matrix i) j value))

(define (build-covariance factor-volatility)
  (let ((covariance (make-vector asset-count)))
    (do ((i 0 (+ i 1))) ((= i asset-count) covariance)
      (vector-set! covariance i (make-vector asset-count 0.0))
      (do ((j 0 (+ j 1))) ((= j asset-count))
        (matrix-set! covariance i j
                     (* (square factor-volatility)
                        (+ (* (vector-ref market-betas i) (vector-ref market-betas j))
                           (* (vector-ref style-betas i) (vector-ref style-betas j))))))
      (matrix-set! covariance i i
                   (+ (matrix-ref covariance i i) (square (vector-ref specific-volatilities i)))))))

;; Returns weights whose contributions to the variance are each 1 / asset-count.
(define (solve-weights covariance)
  (let ((weights (make-vector asset-count (/ 1.0 asset-count)))
        (largest-change 1.0))
    (do () ((< largest-change 1e-8) weights)
      (set! largest-change 0.0)
      (do ((i 0 (+ i 1))) ((= i asset-count))
        (let ((own-variance (matrix-ref covariance i i))
              (cross-term 0.0))
          (do ((j 0 (+ j 1))) ((= j asset-count))
            (set! cross-term (+ cross-term (* (matrix-ref covariance i j) (vector-ref weights j)))))
          (set! cross-term (- cross-term (* own-variance (vector-ref weights i))))
          (let ((weight (/ (- (sqrt (+ (square cross-term) (/ (* 4 own-variance) asset-count)))
                              cross-term)
                           (* 2 own-variance))))
            (set! largest-change (max largest-change (abs (- weight (vector-ref weights i)))))
            (vector-set! weights i weight)))))))

;; The solved weights have unit variance, so the volatility is the reciprocal of their sum.
(define (run-kernel)
  (map (lambda (factor-volatility)
         (/ 1.0 (vector-fold + 0.0 (solve-weights (build-covariance factor-volatility)))))
       (iota 8 0.08 0.02)))
