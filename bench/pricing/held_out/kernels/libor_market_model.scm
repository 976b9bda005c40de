;; A 5-year into 5-year payer swaption in a one-factor LIBOR market model, under the spot measure.
;; Style: a port from C, with preallocated f64vectors that procedures overwrite.

(define initial-forwards (list->f64vector (map first input-rows)))
(define volatilities (list->f64vector (map second input-rows))) ; By periods until the reset.
(define forward-count (f64vector-length initial-forwards))
(define expiry-index 20)
(define accrual 0.25)
(define strike 0.04)
(define path-count 4000)

(define (evolve-forwards! forwards rng)
  (do ((step 0 (+ step 1))) ((= step expiry-index))
    (let ((shock (* (sqrt accrual) (rng-normal! rng))))
      (let loop ((i (+ step 1)) (drift-sum 0.0))
        (when (< i forward-count)
          (let* ((volatility (f64vector-ref volatilities (- i step 1)))
                 (forward (f64vector-ref forwards i))
                 (drift-sum (+ drift-sum (/ (* accrual volatility forward)
                                            (+ 1.0 (* accrual forward))))))
            (f64vector-set! forwards i
                            (* forward
                               (exp (* volatility
                                       (+ (* accrual (- drift-sum (* 0.5 volatility))) shock)))))
            (loop (+ i 1) drift-sum)))))))

(define (compute-discounted-payoff forwards)
  (let ((discount 1.0) (swap-value 0.0))
    (do ((i 0 (+ i 1))) ((= i forward-count) (max swap-value 0.0))
      (let ((forward (f64vector-ref forwards i)))
        (set! discount (/ discount (+ 1.0 (* accrual forward))))
        (when (>= i expiry-index)
          (set! swap-value (+ swap-value (* discount accrual (- forward strike)))))))))

(define (run-kernel)
  (let ((rng (make-rng 2027))
        (forwards (make-f64vector forward-count 0.0))
        (total 0.0))
    (do ((path 0 (+ path 1))) ((= path path-count) (list (/ total path-count)))
      (f64vector-copy! forwards 0 initial-forwards)
      (evolve-forwards! forwards rng)
      (set! total (+ total (compute-discounted-payoff forwards))))))
