;; A three-year autocallable with a monthly knock-in and annual calls: 30,000 paths.
;; Style: for-each over a schedule, set! state, and call/cc for the early exit.

(define schedule (iota 36 1))

(define (simulate-payoff rng)
  (call/cc
   (lambda (return)
     (let ((spot 1.0) (knocked-in? #f))
       (for-each (lambda (month)
                   (set! spot (* spot (exp (+ -0.0005 (* 0.07 (rng-normal! rng))))))
                   (when (< spot 0.6) (set! knocked-in? #t))
                   (when (and (zero? (modulo month 12)) (>= spot 1))
                     (return (* (+ 1 (* 0.007 month)) (exp (* -0.002 month))))))
                 schedule)
       (* (if knocked-in? spot 1) (exp -0.072))))))

(define (run-kernel)
  (let ((rng (make-rng 1)))
    (list (mean (vector-tabulate (lambda (path) (simulate-payoff rng)) 30000)))))
