;; A Bermudan put by Longstaff-Schwartz with a quadratic basis: 10,000 paths of 25 dates.
;; Style: a vector of spots per date, set! accumulators and vector-for-each.

(define path-count 10000)
(define date-count 25)
(define dt (/ 1.0 date-count))
(define discount (exp (* -0.05 dt)))

;; Returns the spots of each date, latest first.
(define (simulate-spots rng)
  (let loop ((date 0) (spots (make-vector path-count 1.0)) (history '()))
    (if (= date date-count)
        history
        (let ((next (vector-map
                     (lambda (spot)
                       (* spot (exp (+ (* 0.03 dt) (* 0.2 (sqrt dt) (rng-normal! rng))))))
                     spots)))
          (loop (+ date 1) next (cons next history))))))

(define (fit-continuation spots cash-flows)
  (let ((n 0) (s1 0) (s2 0) (s3 0) (s4 0) (t0 0) (t1 0) (t2 0))
    (vector-for-each
     (lambda (spot cash-flow)
       (when (< spot 1)
         (let ((x (- 1 spot)) (y (* discount cash-flow)))
           (set! n (+ n 1))
           (set! s1 (+ s1 x))
           (set! s2 (+ s2 (* x x)))
           (set! s3 (+ s3 (* x x x)))
           (set! s4 (+ s4 (* x x x x)))
           (set! t0 (+ t0 y))
           (set! t1 (+ t1 (* x y)))
           (set! t2 (+ t2 (* x x y))))))
     spots cash-flows)
    (let* ((p (- s2 (/ (* s1 s1) n))) (q (- s3 (/ (* s1 s2) n))) (r (- s4 (/ (* s2 s2) n)))
           (u (- t1 (/ (* s1 t0) n))) (v (- t2 (/ (* s2 t0) n)))
           (c (/ (- (* p v) (* q u)) (- (* p r) (* q q))))
           (b (/ (- u (* q c)) p))
           (a (/ (- t0 (* b s1) (* c s2)) n)))
      (lambda (x) (+ a (* b x) (* c x x))))))

(define (exercise-paths spots cash-flows)
  (let ((estimate-continuation (fit-continuation spots cash-flows)))
    (vector-map (lambda (spot cash-flow)
                  (let ((payoff (- 1 spot)))
                    (if (and (positive? payoff) (> payoff (estimate-continuation payoff)))
                        payoff
                        (* discount cash-flow))))
                spots cash-flows)))

(define (run-kernel)
  (let* ((history (simulate-spots (make-rng 1)))
         (payoffs (vector-map (lambda (spot) (max 0 (- 1 spot))) (car history))))
    (list (* discount (mean (fold exercise-paths payoffs (cdr history)))))))
