;; A Heston call by full-truncation Euler: 8,000 paths of 50 steps.
;; Style: multiple values, and one generator shared by all paths.

(define kappa 1.5)
(define theta 0.04)
(define xi 0.5)
(define rho -0.7)
(define dt 0.02)

(define (step-heston rng log-spot variance)
  (let* ((z1 (rng-normal! rng))
         (z2 (+ (* rho z1) (* (sqrt (- 1 (* rho rho))) (rng-normal! rng))))
         (truncated (max variance 0))
         (deviation (sqrt (* truncated dt))))
    (values (+ log-spot (* -1/2 truncated dt) (* deviation z1))
            (+ variance (* kappa (- theta truncated) dt) (* xi deviation z2)))))

(define (simulate-spot rng)
  (let loop ((step 0) (log-spot (log 100)) (variance theta))
    (if (= step 50)
        (exp log-spot)
        (let-values (((log-spot variance) (step-heston rng log-spot variance)))
          (loop (+ step 1) log-spot variance)))))

(define (run-kernel)
  (let ((rng (make-rng 1)))
    (do ((path 0 (+ path 1)) (total 0 (+ total (max 0 (- (simulate-spot rng) 100)))))
        ((= path 8000) (list (/ total 8000))))))
