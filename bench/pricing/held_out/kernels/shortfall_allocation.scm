;; Revalues bond positions in historical spread scenarios, and returns each desk's stand-alone
;; expected shortfall and its contribution to that of the firm.
;; Style: hash tables and whole-vector operations on f64vectors.
;; An input row is (desk-index sector-index market-value spread-duration).

(define scenario-count 500)
(define sector-count 20)
(define tail-count 10)

(define spread-history (make-hash-table))
(for-each (lambda (sector)
            (hash-table-set! spread-history sector
                             (f64vector-tabulate
                              (lambda (day)
                                (+ (* 0.002 (sin (* 0.37 day day)))
                                   (* 0.001 (sin (* (+ sector 1.3) (+ day 1))))))
                              scenario-count)))
          (iota sector-count))

(define positions
  (map (lambda (row)
         (cons* (format "desk-~a" (exact (car row))) (exact (cadr row)) (cddr row)))
       input-rows))

(define (add-vectors left right) (f64vector-map + left right))

(define (compute-pnl sector market-value duration)
  (f64vector-map (lambda (shift) (* market-value (- (exp (- (* duration shift))) 1.0)))
                 (hash-table-ref spread-history sector)))

(define (run-kernel)
  (define zeros (make-f64vector scenario-count 0.0))
  (define desk-pnls (make-hash-table))
  (for-each (lambda (position)
              (hash-table-update!/default
               desk-pnls (car position)
               (lambda (total) (add-vectors total (apply compute-pnl (cdr position))))
               zeros))
            positions)
  (let* ((firm-pnl (fold add-vectors zeros (hash-table-values desk-pnls)))
         (tail-days (take (sort (iota scenario-count)
                                (lambda (left right)
                                  (< (f64vector-ref firm-pnl left) (f64vector-ref firm-pnl right))))
                          tail-count)))
    (append-map (lambda (desk)
                  (let ((pnl (hash-table-ref desk-pnls desk)))
                    (list (expected-shortfall pnl (/ tail-count scenario-count))
                          (- (mean (map (lambda (day) (f64vector-ref pnl day)) tail-days))))))
                (sort (hash-table-keys desk-pnls) string<?))))
