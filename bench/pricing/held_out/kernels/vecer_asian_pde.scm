;; Arithmetic Asian calls by Vecer's equation u_t + (q(t) - z)^2 sigma^2 u_zz / 2 = 0, with
;; implicit steps on z in [-1, 1]. A row is (strike volatility maturity). Returns the prices.

(define spot 100.0)
(define rate 0.03)
(define node-count 201)
(define step-count 100)
(define spacing (/ 2.0 (- node-count 1)))
(define grid (f64vector-tabulate (lambda (index) (- (* index spacing) 1.0)) node-count))

;; Overwrites `diagonal`, and replaces `right-side` by the solution.
(define (solve-tridiagonal! lower diagonal upper right-side)
  (let ((size (f64vector-length diagonal)))
    (do ((i 1 (+ i 1))) ((= i size))
      (let ((factor (/ (f64vector-ref lower i) (f64vector-ref diagonal (- i 1)))))
        (f64vector-set! diagonal i (- (f64vector-ref diagonal i)
                                      (* factor (f64vector-ref upper (- i 1)))))
        (f64vector-set! right-side i (- (f64vector-ref right-side i)
                                        (* factor (f64vector-ref right-side (- i 1)))))))
    (f64vector-set! right-side (- size 1) (/ (f64vector-ref right-side (- size 1))
                                             (f64vector-ref diagonal (- size 1))))
    (do ((i (- size 2) (- i 1))) ((< i 0))
      (f64vector-set! right-side i
                      (/ (- (f64vector-ref right-side i)
                            (* (f64vector-ref upper i) (f64vector-ref right-side (+ i 1))))
                         (f64vector-ref diagonal i))))))

(define (price-asian strike volatility maturity)
  (define dt (/ maturity step-count))
  (define scale (/ (* 0.5 volatility volatility dt) (* spacing spacing)))
  (define (compute-holding remaining) (/ (- 1.0 (exp (- (* rate remaining)))) (* rate maturity)))
  (define solution (f64vector-map (lambda (z) (max z 0.0)) grid))
  (do ((step 1 (+ step 1))) ((> step step-count))
    (let* ((holding (compute-holding (* step dt)))
           (off-diagonal (f64vector-map (lambda (z) (- (* scale (square (- holding z))))) grid)))
      ;; Dirichlet boundaries.
      (f64vector-set! off-diagonal 0 0.0)
      (f64vector-set! off-diagonal (- node-count 1) 0.0)
      (solve-tridiagonal! off-diagonal (f64vector-map (lambda (a) (- 1.0 (* 2.0 a))) off-diagonal)
                          off-diagonal solution)))
  (* spot (interpolate grid solution (- (compute-holding maturity)
                                        (* (exp (- (* rate maturity))) (/ strike spot))))))

(define (run-kernel)
  (map (match-lambda ((strike volatility maturity) (price-asian strike volatility maturity)))
       input-rows))
