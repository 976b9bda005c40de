;; Mean terminal value and gap risk of CPPI strategies on common monthly paths.
;; Style: lists and higher-order procedures. An input row is (multiplier guarantee leverage-cap).

(define path-count 5000)
(define month-count 60)
(define rate 0.03)
(define drift 0.06)
(define volatility 0.25)
(define dt (/ 1.0 12))

(define (simulate-growth-factors rng)
  (list-tabulate month-count
                 (lambda (month)
                   (exp (+ (* (- drift (* 0.5 volatility volatility)) dt)
                           (* volatility (sqrt dt) (rng-normal! rng)))))))

;; Returns a procedure from a path's growth factors to the strategy's terminal value.
(define (make-strategy multiplier guarantee leverage-cap)
  (let ((cash-growth (exp (* rate dt)))
        (floors (map (lambda (month) (* guarantee (exp (* (- rate) dt (- month-count month)))))
                     (iota month-count))))
    (lambda (growth-factors)
      (fold (lambda (growth bond-floor wealth)
              (let ((exposure (max 0.0 (min (* multiplier (- wealth bond-floor))
                                            (* leverage-cap wealth)))))
                (+ (* exposure growth) (* (- wealth exposure) cash-growth))))
            1.0 growth-factors floors))))

(define (run-kernel)
  (let* ((rng (make-rng 2027))
         (paths (list-tabulate path-count (lambda (path) (simulate-growth-factors rng)))))
    (append-map (lambda (row)
                  (let ((outcomes (map (apply make-strategy row) paths))
                        (guarantee (second row)))
                    (list (mean outcomes)
                          (mean (map (lambda (wealth) (max 0.0 (- guarantee wealth))) outcomes)))))
                input-rows)))
