;; IFRS 9 provisions of amortizing loans, by segment, weighted over three economic scenarios.
;; Style: tables. An input row has the columns of `loans`, of which the first four are integers.

(define loans
  (rows->table '(segment rating original-rating quarters balance interest-rate collateral-ratio)
               (map (lambda (row) (append (map exact (take row 4)) (drop row 4))) input-rows)))

(define rating-scale
  (make-table '((rating 0 1 2 3 4 5 6 7)
                (default-probability 0.0005 0.001 0.003 0.008 0.02 0.045 0.09 0.2))))

;; Each entry is (weight default-multiplier collateral-haircut).
(define scenarios '((0.5 1.0 0.2) (0.2 0.7 0.1) (0.3 1.8 0.4)))

(define (derive-column table name procedure . source-names)
  (table-add-column table name
                    (apply vector-map procedure
                           (map (lambda (source) (table-column table source)) source-names))))

;; A downgrade by two ratings moves a loan from a horizon of one year to its lifetime.
(define (compute-horizon rating original-rating quarters)
  (if (>= (- rating original-rating) 2) quarters (min quarters 4)))

(define (compute-provision default-probability quarters horizon balance interest-rate
                           collateral-ratio)
  (define (compute-scenario-loss weight multiplier haircut)
    (let ((hazard (* 0.25 multiplier default-probability))
          (recovery (* balance collateral-ratio (- 1.0 haircut)))
          (quarter-discount (/ 1.0 (+ 1.0 (* 0.25 interest-rate)))))
      (do ((quarter 0 (+ quarter 1))
           (exposure balance (- exposure (/ balance quarters)))
           (survival 1.0 (* survival (- 1.0 hazard)))
           (discount quarter-discount (* discount quarter-discount))
           (loss 0.0 (+ loss (* survival hazard discount
                                (max (- exposure recovery) (* 0.1 exposure))))))
          ((= quarter horizon) (* weight loss)))))
  (apply + (map (lambda (scenario) (apply compute-scenario-loss scenario)) scenarios)))

(define (run-kernel)
  (let* ((rated (table-join loans rating-scale 'rating))
         (staged (derive-column rated 'horizon compute-horizon 'rating 'original-rating 'quarters))
         (valued (derive-column staged 'provision compute-provision 'default-probability 'quarters
                                'horizon 'balance 'interest-rate 'collateral-ratio))
         (totals (table-aggregate valued 'segment
                                  (list 'total-provision column-sum 'provision)
                                  (list 'total-balance column-sum 'balance)))
         (report (derive-column totals 'coverage / 'total-provision 'total-balance)))
    (vector->list (table-column (table-sort report 'segment <) 'coverage))))
