;; Prices a European call on paths of 64 steps, with Park-Miller and Box-Muller variates.
(define (advance-state state) (remainder (* state 48271) 2147483647))

(define (simulate-call spot strike rate volatility step-count path-count)
  (define drift (* (- rate (* 0.5 volatility volatility)) (/ 1.0 step-count)))
  (define diffusion (* volatility (sqrt (/ 1.0 step-count))))
  (let loop ((path 0) (step 0) (state 42) (price spot) (payoff-sum 0.0))
    (cond ((= path path-count) (* (exp (- rate)) (/ payoff-sum path-count)))
          ((= step step-count)
           (loop (+ path 1) 0 state spot (+ payoff-sum (max (- price strike) 0.0))))
          (else
           (let* ((radius-state (advance-state state))
                  (angle-state (advance-state radius-state))
                  (radius (* diffusion (sqrt (* -2.0 (log (/ radius-state 2147483647.0))))))
                  (theta (* 6.283185307179586 (/ angle-state 2147483647.0))))
             (loop path (+ step 2) angle-state
                   (* price
                      (exp (+ drift (* radius (cos theta))))
                      (exp (+ drift (* radius (sin theta)))))
                   payoff-sum))))))

(define (run-kernel path-count) (simulate-call 100.0 100.0 0.05 0.2 64 path-count))
