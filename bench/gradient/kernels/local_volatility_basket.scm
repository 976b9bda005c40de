;; An Asian call on a basket of 10 assets with local volatility: 2,000 paths of 24 steps, 45 inputs.

(define spots (vector-tabulate (lambda (asset) (draw-uniform 1 asset 90 110)) 10))
(define volatilities (vector-tabulate (lambda (asset) (draw-uniform 2 asset 0.15 0.35)) 10))
(define multipliers (vector-tabulate (lambda (step) (draw-uniform 3 step 0.9 1.1)) 24))
(define rate 0.03)

(define (sum-path asset rng)
  (let loop ((step 0) (spot (vector-ref spots asset)) (total 0.0))
    (if (= step 24)
        total
        (let* ((sigma (* (vector-ref volatilities asset) (vector-ref multipliers step)
                         (- 1.3 (* 0.003 spot))))
               (next (* spot (exp (+ (* (- rate (* 0.5 sigma sigma)) 0.04)
                                     (* sigma 0.2 (rng-normal! rng)))))))
          (loop (+ step 1) next (+ total next))))))

(define (simulate-payoff rng)
  (do ((asset 0 (+ asset 1)) (total 0.0 (+ total (sum-path asset rng))))
      ((= asset 10) (* (exp (* rate -0.96)) (max (- (/ total 240) 100) 0.0)))))

(define (run-kernel)
  (do ((path 0 (+ path 1)) (total 0.0 (+ total (simulate-payoff (make-rng 1 path)))))
      ((= path 2000) (list (/ total 2000)))))
