;; Implies the hazard rates of 500 five-year credit default swaps by 40 bisections.
;; Style: non-tail recursion that returns two values, and receive.

(define recovery 0.4)
(define payment-times (iota 20 0.25 0.25))
(define spreads (list-tabulate 500 (lambda (index) (draw-uniform 1 index 0.002 0.05))))

(define (compute-legs hazard times previous-survival)
  (if (null? times)
      (values 0 0)
      (let ((survival (exp (- (* hazard (car times))))) (discount (exp (* -0.03 (car times)))))
        (receive (annuity protection) (compute-legs hazard (cdr times) survival)
          (values (+ annuity (* 91/360 discount (/ (+ survival previous-survival) 2)))
                  (+ protection (* (- 1 recovery) discount (- previous-survival survival))))))))

(define (imply-hazard spread)
  (let loop ((low 0.0) (high 1.0) (iteration 0))
    (let ((middle (/ (+ low high) 2)))
      (if (= iteration 40)
          middle
          (receive (annuity protection) (compute-legs middle payment-times 1)
            (if (> protection (* spread annuity))
                (loop low middle (+ iteration 1))
                (loop middle high (+ iteration 1))))))))

(define (run-kernel) (map imply-hazard spreads))
