;; Variable annuities with a guaranteed withdrawal benefit and an annual ratchet, by Monte Carlo.
;; A row is (premium withdrawal-rate fee-rate volatility). Returns each policy's present values
;; of claims and of fees.

(define-record-type policy
  (make-policy premium withdrawal-rate fee-rate volatility)
  policy?
  (premium policy-premium)
  (withdrawal-rate policy-withdrawal-rate)
  (fee-rate policy-fee-rate)
  (volatility policy-volatility))

(define-record-type account
  (make-account balance benefit-base claims fees)
  account?
  (balance account-balance set-account-balance!)
  (benefit-base account-benefit-base set-account-benefit-base!)
  (claims account-claims set-account-claims!)
  (fees account-fees set-account-fees!))

(define policies (map (lambda (row) (apply make-policy row)) input-rows))
(define rate 0.03)
(define decrement-rate 0.04)
(define scenario-count 1000)
(define quarter-count 100)

;; Discount factor times the probability that the policy is in force, by quarter.
(define weights
  (list->vector (map (lambda (quarter) (exp (* -0.25 quarter (+ rate decrement-rate))))
                     (iota quarter-count 1))))

(define (apply-return! account policy variate)
  (let ((volatility (policy-volatility policy)))
    (set-account-balance! account
                          (* (account-balance account)
                             (exp (+ (* 0.25 (- rate (* 0.5 volatility volatility)))
                                     (* 0.5 volatility variate)))))))

(define (charge-fee! account policy weight)
  (let ((fee (min (account-balance account)
                  (* 0.25 (policy-fee-rate policy) (account-benefit-base account)))))
    (set-account-balance! account (- (account-balance account) fee))
    (set-account-fees! account (+ (account-fees account) (* weight fee)))))

(define (pay-withdrawal! account policy weight)
  (let* ((amount (* 0.25 (policy-withdrawal-rate policy) (account-benefit-base account)))
         (funded (min amount (account-balance account))))
    (set-account-balance! account (- (account-balance account) funded))
    (set-account-claims! account (+ (account-claims account) (* weight (- amount funded))))))

(define (project-account policy rng)
  (let ((account (make-account (policy-premium policy) (policy-premium policy) 0.0 0.0)))
    (do ((quarter 0 (+ quarter 1))) ((= quarter quarter-count) account)
      (let ((weight (vector-ref weights quarter)))
        (apply-return! account policy (rng-normal! rng))
        (charge-fee! account policy weight)
        (pay-withdrawal! account policy weight)
        (when (and (= (remainder quarter 4) 3)
                   (> (account-balance account) (account-benefit-base account)))
          (set-account-benefit-base! account (account-balance account)))))))

(define (run-kernel)
  (let ((rng (make-rng 2027)))
    (append-map (lambda (policy)
                  (let ((accounts (map (lambda (_) (project-account policy rng))
                                       (iota scenario-count))))
                    (list (mean (map account-claims accounts))
                          (mean (map account-fees accounts)))))
                policies)))
