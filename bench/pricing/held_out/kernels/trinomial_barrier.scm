;; Down-and-out calls on trinomial trees.
;; Style: a functional programmer's, with a new vector for each time step.

(define step-count 200)

(define (price-barrier-call spot strike volatility)
  (let* ((dt (/ 1.0 step-count))
         (dx (* volatility (sqrt (* 3 dt))))
         (drift (/ (* (- 0.03 (/ (square volatility) 2)) dt) (* 2 dx)))
         (discount (exp (* -0.03 dt))))
    (define (get-spot step index) (* spot (exp (* dx (- index step)))))
    (define (step-back later step)
      (vector-tabulate (lambda (index)
                         (if (< (get-spot step index) 70)
                             0.0
                             (* discount
                                (+ (* (- 1/6 drift) (vector-ref later index))
                                   (* 2/3 (vector-ref later (+ index 1)))
                                   (* (+ 1/6 drift) (vector-ref later (+ index 2)))))))
                       (+ (* 2 step) 1)))
    (let loop ((step (- step-count 1))
               (prices (vector-tabulate (lambda (index) (max 0.0 (- (get-spot step-count index) strike)))
                                        (+ (* 2 step-count) 1))))
      (if (< step 0) (vector-ref prices 0) (loop (- step 1) (step-back prices step))))))

(define (run-kernel) (map (lambda (row) (apply price-barrier-call row)) input-rows))
