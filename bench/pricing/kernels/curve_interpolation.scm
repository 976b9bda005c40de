;; Key-rate revaluation of 10,000 cash flows on a linearly interpolated curve of 20 pillars.
;; Style: a curve is a closure over vectors, with a binary search.

(define pillars (vector-tabulate (lambda (index) (* 0.1 index index)) 20))
(define rates (vector-map (lambda (time) (+ 0.02 (* 0.003 (sqrt time)))) pillars))
(define cash-flows
  (list-tabulate 10000
                 (lambda (index) (cons (draw-uniform 1 index 0 35) (draw-uniform 2 index -50 100)))))

(define (find-interval xs x)
  (let loop ((low 0) (high (- (vector-length xs) 1)))
    (if (= (- high low) 1)
        low
        (let ((middle (quotient (+ low high) 2)))
          (if (< x (vector-ref xs middle)) (loop low middle) (loop middle high))))))

(define (make-interpolator xs ys)
  (lambda (x)
    (let* ((i (find-interval xs x))
           (weight (/ (- x (vector-ref xs i)) (- (vector-ref xs (+ i 1)) (vector-ref xs i)))))
      (+ (* (- 1 weight) (vector-ref ys i)) (* weight (vector-ref ys (+ i 1)))))))

(define (make-discount-curve get-rate)
  (lambda (time) (exp (- (* (get-rate time) time)))))

(define (compute-present-value discount)
  (fold (lambda (flow total) (+ total (* (cdr flow) (discount (car flow))))) 0 cash-flows))

(define (run-kernel)
  (map (lambda (pillar)
         (let ((bumped (vector-copy rates)))
           (vector-set! bumped pillar (+ (vector-ref bumped pillar) 0.0001))
           (compute-present-value (make-discount-curve (make-interpolator pillars bumped)))))
       (iota 20)))
