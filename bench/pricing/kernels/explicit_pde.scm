;; An American put by explicit finite differences: 201 spots and 8,000 time steps.
;; Style: a new generic vector per step, and the integer index in the coefficients.

(define rate 0.03)
(define sigma 0.25)
(define step-count 8000)
(define dt (/ 1.0 step-count))

(define (compute-payoff spot) (max (- 100.0 spot) 0))

(define (step-back grid)
  (vector-tabulate
   (lambda (i)
     (if (or (= i 0) (= i 200))
         (compute-payoff i)
         (let* ((down (vector-ref grid (- i 1)))
                (value (vector-ref grid i))
                (up (vector-ref grid (+ i 1)))
                (delta (/ (- up down) 2))
                (gamma (+ up (* -2 value) down)))
           (max (compute-payoff i)
                (+ value (* dt (+ (* 0.5 sigma sigma i i gamma)
                                  (* rate i delta)
                                  (- (* rate value)))))))))
   201))

(define (run-kernel)
  (do ((step 0 (+ step 1)) (grid (vector-tabulate compute-payoff 201) (step-back grid)))
      ((= step step-count) (vector->list grid))))
