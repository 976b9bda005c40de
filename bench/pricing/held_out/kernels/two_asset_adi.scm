;; One-year puts on the worse of two assets, by the Douglas ADI scheme in log prices.
;; Style: Fortran-like, with flat f64vectors and a loop macro. The boundary keeps the payoff.
;; An input row is (x-volatility y-volatility correlation strike).

(define-syntax for
  (syntax-rules ()
    ((_ (index start end) body ...)
     (do ((index start (+ index 1))) ((>= index end)) body ...))))

(define size 101)
(define center 50)
(define spacing 0.025)
(define step-count 50)
(define dt (/ 1.0 step-count))
(define rate 0.03)

(define (get-offset i j) (+ (* i size) j))

;; Returns the lower, diagonal and upper coefficients of one direction's operator, times dt.
(define (compute-stencil volatility)
  (let ((diffusion (/ (* 0.5 volatility volatility dt) (* spacing spacing)))
        (convection (/ (* (- rate (* 0.5 volatility volatility)) dt) (* 2.0 spacing))))
    (values (- diffusion convection)
            (- (* -2.0 diffusion) (* 0.5 rate dt))
            (+ diffusion convection))))

;; Returns the reciprocal pivots of the identity minus half of the operator.
(define (compute-pivots lower diagonal upper)
  (let ((pivots (make-f64vector size 0.0)))
    (for (k 1 (- size 1))
      (f64vector-set! pivots k (/ 1.0 (- 1.0 (* 0.5 diagonal)
                                         (* 0.25 lower upper (f64vector-ref pivots (- k 1)))))))
    pivots))

;; Solves in place along the grid line that begins at `start`, whose two ends are zero.
(define (solve-line! change start stride lower upper pivots)
  (for (k 1 (- size 1))
    (let ((offset (+ start (* k stride))))
      (f64vector-set! change offset
                      (* (f64vector-ref pivots k)
                         (+ (f64vector-ref change offset)
                            (* 0.5 lower (f64vector-ref change (- offset stride))))))))
  (do ((k (- size 2) (- k 1))) ((< k 1))
    (let ((offset (+ start (* k stride))))
      (f64vector-set! change offset
                      (+ (f64vector-ref change offset)
                         (* 0.5 upper (f64vector-ref pivots k)
                            (f64vector-ref change (+ offset stride))))))))

(define (price-put x-volatility y-volatility correlation strike)
  (let-values (((x-lower x-diagonal x-upper) (compute-stencil x-volatility))
               ((y-lower y-diagonal y-upper) (compute-stencil y-volatility)))
    (let ((x-pivots (compute-pivots x-lower x-diagonal x-upper))
          (y-pivots (compute-pivots y-lower y-diagonal y-upper))
          (cross (/ (* correlation x-volatility y-volatility dt) (* 4.0 spacing spacing)))
          (grid (make-f64vector (* size size)))
          (change (make-f64vector (* size size) 0.0)))
      (define (get-value i j) (f64vector-ref grid (get-offset i j)))
      (for (i 0 size)
        (for (j 0 size)
          (f64vector-set! grid (get-offset i j)
                          (max 0.0 (- strike (exp (* spacing (- (min i j) center))))))))
      (for (step 0 step-count)
        (for (i 1 (- size 1))
          (for (j 1 (- size 1))
            (f64vector-set!
             change (get-offset i j)
             (+ (* (+ x-diagonal y-diagonal) (get-value i j))
                (* x-lower (get-value (- i 1) j)) (* x-upper (get-value (+ i 1) j))
                (* y-lower (get-value i (- j 1))) (* y-upper (get-value i (+ j 1)))
                (* cross (- (+ (get-value (+ i 1) (+ j 1)) (get-value (- i 1) (- j 1)))
                            (get-value (+ i 1) (- j 1)) (get-value (- i 1) (+ j 1))))))))
        (for (j 1 (- size 1)) (solve-line! change j size x-lower x-upper x-pivots))
        (for (i 1 (- size 1)) (solve-line! change (* i size) 1 y-lower y-upper y-pivots))
        (for (offset 0 (* size size))
          (f64vector-set! grid offset
                          (+ (f64vector-ref grid offset) (f64vector-ref change offset)))))
      (get-value center center))))

(define (run-kernel)
  (map (lambda (row) (apply price-put row)) input-rows))
