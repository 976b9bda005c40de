;; Hull and White's binomial model of employee stock options, with vesting, exits and exercise at
;; a multiple of the strike. A row is (strike volatility vesting-years exit-rate multiple).
;; Returns each grant's fair value.

(define spot 50.0)
(define rate 0.03)
(define dividend-yield 0.01)
(define maturity 10.0)
(define step-count 400)

(define (value-grant strike volatility vesting-years exit-rate multiple)
  (let* ((dt (/ maturity step-count))
         (up (exp (* volatility (sqrt dt))))
         (down (/ 1 up))
         (probability (/ (- (exp (* (- rate dividend-yield) dt)) down) (- up down)))
         (discount (exp (- (* rate dt))))
         (exit-probability (* exit-rate dt))
         (prices (make-vector (+ step-count 1)))
         (option-values (make-vector (+ step-count 1))))
    (do ((node 0 (+ node 1))) ((> node step-count))
      (vector-set! prices node (* spot (expt up (- (* 2 node) step-count))))
      (vector-set! option-values node (max (- (vector-ref prices node) strike) 0.0)))
    (do ((step (- step-count 1) (- step 1))) ((< step 0) (vector-ref option-values 0))
      (let ((vested? (>= (* step dt) vesting-years)))
        (do ((node 0 (+ node 1))) ((> node step))
          (let ((price (* up (vector-ref prices node)))
                (continuation (* (- 1 exit-probability) discount
                                 (+ (* probability (vector-ref option-values (+ node 1)))
                                    (* (- 1 probability) (vector-ref option-values node))))))
            (vector-set! prices node price)
            (vector-set! option-values node
                         (cond ((not vested?) continuation)
                               ((>= price (* multiple strike)) (- price strike))
                               (else (+ continuation
                                        (* exit-probability (max (- price strike) 0.0))))))))))))

(define (run-kernel)
  (map (lambda (row) (apply value-grant row)) input-rows))
