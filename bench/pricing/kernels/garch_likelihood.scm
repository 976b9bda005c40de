;; The GARCH(1,1) log-likelihood of 2,500 returns for 400 values of beta.
;; Style: for-each over a list, with set! on internal definitions.

(define returns (list-tabulate 2500 (lambda (index) (draw-uniform 1 index -0.02 0.02))))

(define (compute-likelihood omega alpha beta)
  (define variance 1e-4)
  (define likelihood 0)
  (for-each (lambda (return)
              (set! likelihood (- likelihood (/ (+ (log variance) (/ (square return) variance)) 2)))
              (set! variance (+ omega (* alpha (square return)) (* beta variance))))
            returns)
  likelihood)

(define (run-kernel)
  (map (lambda (beta) (compute-likelihood 2e-6 0.08 beta)) (iota 400 0.5 0.001)))
