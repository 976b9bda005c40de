;; Unpaid interbank debt in the Eisenberg-Noe clearing equilibrium, for ten losses on external assets.
;; Style: a sparse graph in parallel typed arrays, and a generic fixed-point combinator.

(define bank-count 300)
(define debtors (list->s32vector (map (lambda (row) (exact (first row))) input-rows)))
(define creditors (list->s32vector (map (lambda (row) (exact (second row))) input-rows)))
(define amounts (list->f64vector (map third input-rows)))

(define (for-each-loan procedure)
  (do ((index 0 (+ index 1))) ((= index (f64vector-length amounts)))
    (procedure (s32vector-ref debtors index) (s32vector-ref creditors index)
               (f64vector-ref amounts index))))

(define (increment-element! totals index amount)
  (f64vector-set! totals index (+ (f64vector-ref totals index) amount)))

(define (compute-distance left right)
  (f64vector-fold max 0.0 (f64vector-map (lambda (x y) (abs (- x y))) left right)))

(define (find-fixed-point improve guess)
  (let ((next (improve guess)))
    (if (< (compute-distance next guess) 1e-8) next (find-fixed-point improve next))))

;; A bank's external assets before the loss are 30% of its debts.
(define (compute-unpaid-debt debts loss)
  (define (update-recoveries recoveries)
    (let ((assets (f64vector-map (lambda (debt) (* 0.3 (- 1.0 loss) debt)) debts)))
      (for-each-loan
       (lambda (debtor creditor amount)
         (increment-element! assets creditor (* amount (f64vector-ref recoveries debtor)))))
      (f64vector-map (lambda (asset debt) (min 1.0 (/ asset debt))) assets debts)))
  (let ((recoveries (find-fixed-point update-recoveries (make-f64vector bank-count 1.0))))
    (- (column-sum debts) (dot-product debts recoveries))))

(define (run-kernel)
  (let ((debts (make-f64vector bank-count 0.0)))
    (for-each-loan (lambda (debtor creditor amount) (increment-element! debts debtor amount)))
    (map (lambda (loss) (compute-unpaid-debt debts loss)) (iota 10 0.0 0.1))))
