;; A year of daily dispatch of a gas-fired plant with a start cost, on correlated mean-reverting
;; prices. A row is a day's (power-forward gas-forward). Returns the mean profit, its 5% quantile
;; and the mean number of starts.

(define power-forwards (list->f64vector (map first input-rows)))
(define gas-forwards (list->f64vector (map second input-rows)))

(define path-count 1000)
(define heat-rate 2.0)
(define variable-cost 3.0)
(define start-cost 60.0)
(define correlation 0.6)

(define (run-kernel)
  (define rng (make-rng 2027))
  (define day-count (f64vector-length power-forwards))
  (define complement (sqrt (- 1.0 (* correlation correlation))))
  (define profits (make-f64vector path-count 0.0))
  (define start-count 0)
  (do ((path 0 (+ path 1))) ((= path path-count))
    (let ((power-factor 0.0) (gas-factor 0.0) (running? #f) (profit 0.0))
      (do ((day 0 (+ day 1))) ((= day day-count))
        (let* ((z1 (rng-normal! rng))
               (z2 (+ (* correlation z1) (* complement (rng-normal! rng)))))
          (set! power-factor (+ (* 0.9 power-factor) (* 0.12 z1)))
          (set! gas-factor (+ (* 0.98 gas-factor) (* 0.03 z2))))
        (let* ((power (* (f64vector-ref power-forwards day) (exp power-factor)))
               (gas (* (f64vector-ref gas-forwards day) (exp gas-factor)))
               (margin (* 16.0 (- power (* heat-rate gas) variable-cost))))
          (cond ((and running? (< margin (* -0.5 start-cost)))
                 (set! running? #f))
                (running?
                 (set! profit (+ profit margin)))
                ((> margin start-cost)
                 (set! running? #t)
                 (set! start-count (+ start-count 1))
                 (set! profit (+ profit (- margin start-cost)))))))
      (f64vector-set! profits path profit)))
  (list (mean profits) (quantile profits 0.05) (inexact (/ start-count path-count))))
