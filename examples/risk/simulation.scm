;; Historical and Monte Carlo simulation. Each returns the portfolio's P&L in every scenario.
;; `dataset-sum` adds the vectors in the cluster, with the same result wherever the tasks run.

;; Returns the P&L of `positions` when the spot moves by the log return (get-return scenario).
(define (revalue-positions positions spot scenario-count get-return)
  (let ((current-value (price-positions positions spot)))
    (f64vector-tabulate (lambda (scenario)
                          (- (price-positions positions (* spot (exp (get-return scenario))))
                             current-value))
                        scenario-count)))

(define (simulate-historical-pnl books)
  (dataset-sum (lambda (shard positions)
                 (let ((returns (shard-returns shard)))
                   (revalue-positions positions (shard-spot shard) (f64vector-length returns)
                                      (lambda (day) (f64vector-ref returns day)))))
               (map book-shard-name books)
               (map book-positions books)))

;; The scenario number selects the random stream, so every shard draws the same factors.
;; `loadings` is the shard's row of the Cholesky factor.
(define (draw-correlated-return loadings seed scenario)
  (let ((rng (make-rng seed scenario)))
    (dot-product loadings (f64vector-tabulate (lambda (index) (rng-normal! rng))
                                              (f64vector-length loadings)))))

;; A constant price, or fewer days than underlyings, makes the matrix singular. A negligible addition
;; to each variance makes it positive definite.
(define (regularize-covariances covariances)
  (map (lambda (row index)
         (let ((copy (f64vector-copy row)))
           (f64vector-set! copy index (+ (* (f64vector-ref row index) (+ 1.0 1e-9)) 1e-30))
           copy))
       covariances
       (iota (length covariances))))

(define (simulate-monte-carlo-pnl books scenario-count seed)
  (let* ((names (map book-shard-name books))
         (covariances (covariance-matrix (dataset-map shard-returns names))))
    (dataset-sum (lambda (shard positions loadings)
                   (revalue-positions positions (shard-spot shard) scenario-count
                                      (lambda (scenario)
                                        (draw-correlated-return loadings seed scenario))))
                 names
                 (map book-positions books)
                 (cholesky (regularize-covariances covariances)))))

(define (compute-value-at-risk pnl confidence)
  (- (quantile pnl (- 1 confidence))))

(define (compute-expected-shortfall pnl confidence)
  (expected-shortfall pnl (- 1 confidence)))
