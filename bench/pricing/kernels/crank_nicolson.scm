;; A double knock-out call under local volatility: Crank-Nicolson on 400 spots and 1,500 steps.
;; Style: do loops that update f64vectors.

(define size 400)
(define step-count 1500)
(define dt (/ 1.0 step-count))

(define (solve-tridiagonal! lower diagonal upper right solution)
  (do ((i 2 (+ i 1))) ((= i size))
    (let ((factor (/ (f64vector-ref lower i) (f64vector-ref diagonal (- i 1)))))
      (f64vector-set! diagonal i
                      (- (f64vector-ref diagonal i) (* factor (f64vector-ref upper (- i 1)))))
      (f64vector-set! right i
                      (- (f64vector-ref right i) (* factor (f64vector-ref right (- i 1)))))))
  (do ((i (- size 1) (- i 1))) ((= i 0))
    (f64vector-set! solution i
                    (/ (- (f64vector-ref right i)
                          (* (f64vector-ref upper i) (f64vector-ref solution (+ i 1))))
                       (f64vector-ref diagonal i)))))

(define (run-kernel)
  (define (make-grid) (make-f64vector (+ size 1) 0.0))
  (let ((grid (make-grid)) (lower (make-grid)) (diagonal (make-grid))
        (upper (make-grid)) (right (make-grid)))
    (do ((i 1 (+ i 1))) ((= i size))
      (f64vector-set! grid i (max (- (* 0.5 i) 100.0) 0.0)))
    (do ((step 0 (+ step 1))) ((= step step-count) (f64vector->list grid))
      (do ((i 1 (+ i 1))) ((= i size))
        (let* ((sigma (+ 0.3 (* -0.0003 i) (* 0.05 step dt)))
               (diffusion (square (* sigma i)))
               (a (* 0.25 dt (- diffusion (* 0.03 i))))
               (b (* -0.5 dt (+ diffusion 0.03)))
               (c (* 0.25 dt (+ diffusion (* 0.03 i)))))
          (f64vector-set! lower i (- a))
          (f64vector-set! diagonal i (- 1 b))
          (f64vector-set! upper i (- c))
          (f64vector-set! right i (+ (* a (f64vector-ref grid (- i 1)))
                                     (* (+ 1 b) (f64vector-ref grid i))
                                     (* c (f64vector-ref grid (+ i 1)))))))
      (solve-tridiagonal! lower diagonal upper right grid))))
