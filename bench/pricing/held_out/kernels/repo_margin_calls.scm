;; Margin calls on a reverse repo book under yield shocks, netted by counterparty. A row is
;; (counterparty collateral-class cash repo-rate days coverage duration). Returns, for each shock,
;; the total call, the largest call and the number of calls.

(define trades
  (rows->table '(counterparty class cash repo-rate days collateral duration)
               (map (match-lambda
                      ((counterparty class cash repo-rate days coverage duration)
                       (list (exact (floor counterparty)) (exact (floor class)) cash repo-rate days
                             (* cash coverage) duration)))
                    input-rows)))

(define collateral-classes
  (make-table '((class 0 1 2 3 4 5)
                (haircut 0.005 0.02 0.03 0.04 0.08 0.12)
                (beta 1.0 1.0 1.1 1.3 1.6 2.2))))

(define yield-shocks '(0.0 0.0025 0.005 0.01 0.02))
(define minimum-transfer 0.5)

(define (compute-margin-calls positions shock)
  (let* ((exposures
          (vector-map (lambda (owed collateral duration haircut beta)
                        (- owed (* collateral (- 1.0 haircut) (exp (- (* duration beta shock))))))
                      (table-column positions 'owed)
                      (table-column positions 'collateral)
                      (table-column positions 'duration)
                      (table-column positions 'haircut)
                      (table-column positions 'beta)))
         (netted (table-aggregate (table-add-column positions 'exposure exposures) 'counterparty
                                  (list 'net column-sum 'exposure))))
    (table-column (table-filter netted 'net (lambda (net) (> net minimum-transfer))) 'net)))

(define (run-kernel)
  (let* ((owed (vector-map (lambda (cash rate days) (* cash (+ 1.0 (* rate (/ days 360.0)))))
                           (table-column trades 'cash)
                           (table-column trades 'repo-rate)
                           (table-column trades 'days)))
         (positions (table-join (table-add-column trades 'owed owed) collateral-classes 'class)))
    (append-map (lambda (shock)
                  (let ((calls (compute-margin-calls positions shock)))
                    (list (column-sum calls) (vector-fold max 0.0 calls) (vector-length calls))))
                yield-shocks)))
