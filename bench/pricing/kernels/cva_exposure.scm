;; The expected exposure of 20 netted FX forwards: 2,000 paths of 40 quarterly dates.
;; Style: a list of records, filter, and a profile vector that accumulates over paths.

(define-record-type forward
  (make-forward notional strike maturity)
  forward?
  (notional forward-notional)
  (strike forward-strike)
  (maturity forward-maturity))

(define netting-set
  (list-tabulate 20 (lambda (index)
                      (make-forward (draw-uniform 1 index -50 100)
                                    (draw-uniform 2 index 0.9 1.1)
                                    (draw-uniform 3 index 1 12)))))

(define (value-netting-set spot time)
  (reduce + 0 (map (lambda (trade)
                     (* (forward-notional trade)
                        (- spot (* (forward-strike trade)
                                   (exp (* -0.02 (- (forward-maturity trade) time)))))))
                   (filter (lambda (trade) (> (forward-maturity trade) time)) netting-set))))

(define (run-kernel)
  (let ((profile (make-vector 40 0)) (rng (make-rng 1)))
    (do ((path 0 (+ path 1))) ((= path 2000) (vector->list profile))
      (let ((spot 1.0))
        (do ((date 0 (+ date 1))) ((= date 40))
          (set! spot (* spot (exp (+ -0.00125 (* 0.05 (rng-normal! rng))))))
          (let ((exposure (max 0 (value-netting-set spot (* 0.25 (+ date 1))))))
            (vector-set! profile date (+ (vector-ref profile date) (/ exposure 2000)))))))))
