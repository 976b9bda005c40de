;; Log likelihood of a three-regime Markov-switching model by Hamilton's filter, for 32 persistences.
;; Style: textbook Scheme, with short lists, `map`, `apply` and recursion.

(define returns (map car input-rows))
(define regime-means '(0.0006 0.0 -0.0015))
(define regime-volatilities '(0.006 0.012 0.025))

(define (sum-list numbers) (apply + numbers))

(define (compute-density x center volatility)
  (/ (exp (* -0.5 (square (/ (- x center) volatility)))) (* volatility 2.5066282746310002)))

;; Row i has the probabilities of entering regime i from each regime.
(define (make-transitions persistence)
  (let ((change (- 1 persistence)))
    (list (list persistence (* 0.6 change) (* 0.1 change))
          (list (* 0.8 change) persistence (* 0.9 change))
          (list (* 0.2 change) (* 0.4 change) persistence))))

;; `densities` has a list per day, with the density of its return in each regime.
(define (compute-log-likelihood transitions densities)
  (let loop ((densities densities) (probabilities '(0.5 0.3 0.2)) (total 0.0))
    (if (null? densities)
        total
        (let* ((predicted (map (lambda (row) (sum-list (map * row probabilities))) transitions))
               (joint (map * predicted (car densities)))
               (likelihood (sum-list joint)))
          (loop (cdr densities)
                (map (lambda (probability) (/ probability likelihood)) joint)
                (+ total (log likelihood)))))))

(define (run-kernel)
  (let ((densities (map (lambda (x)
                          (map (lambda (center volatility) (compute-density x center volatility))
                               regime-means regime-volatilities))
                        returns)))
    (map (lambda (persistence) (compute-log-likelihood (make-transitions persistence) densities))
         (iota 32 0.68 0.01))))
