;; A call on a basket of 8 correlated assets: 30,000 paths.
;; Style: a matrix as a list of lists, and one generator per path.

(define asset-count 8)
(define volatilities (iota asset-count 0.15 0.02))

;; The Cholesky factor of the correlation matrix 0.6^|row - column|.
(define loadings
  (list-tabulate asset-count
                 (lambda (row)
                   (list-tabulate asset-count
                                  (lambda (column)
                                    (cond ((> column row) 0.0)
                                          ((= column 0) (inexact (expt 0.6 row)))
                                          (else (* 0.8 (expt 0.6 (- row column))))))))))

(define (simulate-payoff path)
  (let* ((rng (make-rng 1 path))
         (normals (map (lambda (volatility) (rng-normal! rng)) volatilities))
         (spots (map (lambda (row sigma)
                       (* 100 (exp (- (* sigma (apply + (map * row normals)))
                                      (/ (square sigma) 2)))))
                     loadings volatilities)))
    (max 0 (- (/ (apply + spots) asset-count) 100))))

(define (run-kernel) (list (mean (map simulate-payoff (iota 30000)))))
