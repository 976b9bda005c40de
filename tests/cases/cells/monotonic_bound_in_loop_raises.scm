;; CELL4: (set! x (min x y)) and (set! x (max x y)) are one operation at the home. Each task refines
;; a shared bound from its current value, and any interleaving gives the same, correct result.
;; The control starts each loop from a constant.
;; case: severity=2 nodes=3
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define best-cost 1000)
(define (is-feasible? cost minimum-cost) (sleep 0.001) (>= cost minimum-cost))
(define (tighten-bound! minimum-cost)
  (if is-control?
      (let loop ((bound 1000))
        (if (is-feasible? (- bound 10) minimum-cost)
            (loop (- bound 10))
            (set! best-cost (min best-cost bound))))
      (let loop ((bound best-cost))
        (if (is-feasible? (- bound 10) minimum-cost)
            (loop (- bound 10))
            (set! best-cost (min best-cost bound))))))
(parallel-map tighten-bound! (iota 40 500 10))
(unless (= best-cost 500) (error "expected best-cost 500:" best-cost))
