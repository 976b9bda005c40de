;; The USD value of a book of FX forwards, with the foreign curves under each of five twists.
;; Style: curves as closures, association lists and symbols.
;; An input row is (currency-index maturity notional strike-to-spot-ratio).

(define pillars #(0.0 0.02 0.08 0.25 0.5 0.75 1.0 1.5 2.0 3.0 4.0 5.0))
;; Each entry is (currency spot short-rate).
(define quotes '((eur 1.09 0.025) (gbp 1.27 0.042) (jpy 0.0068 0.004)
                 (chf 1.13 0.01) (cad 0.74 0.033) (aud 0.66 0.039)))
(define twists '(0.0 -0.002 -0.001 0.001 0.002))

(define book
  (map (match-lambda
         ((currency-index maturity notional ratio)
          (match-let (((currency spot _) (list-ref quotes (exact currency-index))))
            `((currency . ,currency) (maturity . ,maturity)
              (notional . ,notional) (strike . ,(* ratio spot))))))
       input-rows))

(define (get-field key alist) (cdr (assq key alist)))

(define (find-segment time)
  (let search ((low 0) (high (- (vector-length pillars) 1)))
    (if (= (- high low) 1)
        low
        (let ((middle (quotient (+ low high) 2)))
          (if (< time (vector-ref pillars middle)) (search low middle) (search middle high))))))

;; Returns a procedure from a time to its discount factor, which is log-linear between the pillars.
(define (make-curve short-rate twist)
  (let ((log-discounts
         (vector-map (lambda (time)
                       (* (- time) (+ short-rate (* 0.003 (sqrt time)) (* twist (- time 2.0)))))
                     pillars)))
    (lambda (time)
      (let* ((index (find-segment time))
             (start (vector-ref pillars index))
             (weight (/ (- time start) (- (vector-ref pillars (+ index 1)) start))))
        (exp (+ (* (- 1.0 weight) (vector-ref log-discounts index))
                (* weight (vector-ref log-discounts (+ index 1)))))))))

(define (make-pricer twist)
  (let ((usd-curve (make-curve 0.04 0.0))
        (markets (map (match-lambda
                        ((currency spot short-rate)
                         (list currency spot (make-curve short-rate twist))))
                      quotes)))
    (lambda (trade)
      (let ((market (get-field (get-field 'currency trade) markets))
            (maturity (get-field 'maturity trade)))
        (* (get-field 'notional trade)
           (- (* (first market) ((second market) maturity))
              (* (get-field 'strike trade) (usd-curve maturity))))))))

(define (run-kernel)
  (map (lambda (twist) (fold + 0.0 (map (make-pricer twist) book))) twists))
