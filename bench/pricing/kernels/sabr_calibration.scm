;; Fits SABR to a smile of 15 strikes by a search over a 20 x 20 x 20 grid.
;; Style: parameter lists destructured by match, append-map and expt.

(define forward 0.031)
(define beta 0.6)
(define expiry 2)
(define strikes (iota 15 0.01 0.004))
(define market (map (lambda (strike) (+ 0.2 (* 60 (square (- strike 0.04))))) strikes))

(define (compute-volatility model strike)
  (match model
    ((alpha rho nu)
     (let* ((scale (expt (* forward strike) (/ (- 1 beta) 2)))
            (moneyness (log (/ forward strike)))
            (z (* (/ nu alpha) scale moneyness))
            (x (log (/ (+ (sqrt (+ 1 (* -2 rho z) (expt z 2))) z (- rho)) (- 1 rho)))))
       (* (/ alpha scale (+ 1
                            (/ (expt (* (- 1 beta) moneyness) 2) 24)
                            (/ (expt (* (- 1 beta) moneyness) 4) 1920)))
          (if (< (abs z) 1e-8) 1 (/ z x))
          (+ 1 (* expiry (+ (/ (expt (/ (* (- 1 beta) alpha) scale) 2) 24)
                            (/ (* rho beta nu alpha) (* 4 scale))
                            (/ (* (- 2 (* 3 rho rho)) nu nu) 24)))))))))

(define (compute-error model)
  (apply + (map (lambda (strike quoted) (square (- (compute-volatility model strike) quoted)))
                strikes market)))

(define (run-kernel)
  (reduce (lambda (fit best) (if (< (car fit) (car best)) fit best))
          #f
          (append-map (lambda (alpha)
                        (append-map (lambda (rho)
                                      (map (lambda (nu)
                                             (let ((model (list alpha rho nu)))
                                               (cons (compute-error model) model)))
                                           (iota 20 0.1 0.04)))
                                    (iota 20 -0.6 0.06)))
                      (iota 20 0.03 0.002))))
