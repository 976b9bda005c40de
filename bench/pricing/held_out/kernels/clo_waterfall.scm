;; Mean present value of each tranche of a collateralized loan obligation, over credit scenarios.
;; Style: the deal's priority of payments is data, which an interpreter reads with `match`.

(define-record-type tranche
  (make-tranche balance coupon present-value)
  tranche?
  (balance tranche-balance set-tranche-balance!)
  (coupon tranche-coupon)
  (present-value tranche-present-value set-tranche-present-value!))

(define capital-structure '((senior 65.0 0.05) (mezzanine 15.0 0.07) (junior 10.0 0.1) (equity 10.0 0.0)))

;; `cure` repays the senior tranche until the collateral is the given multiple of its balance.
(define interest-rules
  '((fee 0.001) (interest senior) (cure senior 1.45) (interest mezzanine) (interest junior)
    (residual equity)))
(define principal-rules
  '((principal senior) (principal mezzanine) (principal junior) (residual equity)))

(define quarter-count 32)

(define (apply-rules! rules cash tranches collateral discount)
  (define (find-tranche name) (cdr (assq name tranches)))
  (define (pay-tranche! target amount)
    (set-tranche-present-value! target (+ (tranche-present-value target) (* discount amount)))
    amount)
  (define (repay-tranche! target amount)
    (set-tranche-balance! target (- (tranche-balance target) amount))
    (pay-tranche! target amount))
  (define (apply-rule! rule cash)
    (match rule
      (('fee rate) (min cash (* rate collateral)))
      (('interest (= find-tranche target))
       (pay-tranche! target (min cash (* 0.25 (tranche-coupon target) (tranche-balance target)))))
      (('cure (= find-tranche target) ratio)
       (repay-tranche! target (min cash (max 0.0 (- (tranche-balance target) (/ collateral ratio))))))
      (('principal (= find-tranche target))
       (repay-tranche! target (min cash (tranche-balance target))))
      (('residual (= find-tranche target)) (pay-tranche! target cash))))
  (fold (lambda (rule cash) (- cash (apply-rule! rule cash))) cash rules))

;; The rates of default and prepayment are quarterly.
(define (value-tranches default-rate prepayment-rate recovery)
  (let ((tranches (map (match-lambda
                         ((name balance coupon) (cons name (make-tranche balance coupon 0.0))))
                       capital-structure)))
    (let loop ((quarter 1) (collateral 100.0) (discount 0.99))
      (when (<= quarter quarter-count)
        (let* ((defaulted (* collateral default-rate))
               (performing (- collateral defaulted))
               (repaid (if (= quarter quarter-count) performing (* performing prepayment-rate))))
          (apply-rules! interest-rules (* 0.02 performing) tranches performing discount)
          (apply-rules! principal-rules (+ repaid (* recovery defaulted)) tranches performing discount)
          (loop (+ quarter 1) (- performing repaid) (* discount 0.99)))))
    (map (lambda (entry) (tranche-present-value (cdr entry))) tranches)))

(define (run-kernel)
  (map mean (matrix-transpose (map (lambda (scenario) (apply value-tranches scenario)) input-rows))))
