;; Brinson attribution of a fund's active return to allocation, selection and interaction.
;; Style: data frames, with aggregates and a join, as in pandas.

(define holdings
  (rows->table '(month sector fund-value index-value return)
               (map (match-lambda
                      ((month sector . rest) (cons* (exact month) (exact sector) rest)))
                    input-rows)))

(define (compute-weighted-mean weights numbers)
  (/ (dot-product weights numbers) (column-sum weights)))

(define (run-kernel)
  (let* ((sectors (table-aggregate holdings '(month sector)
                                   (list 'fund-value column-sum 'fund-value)
                                   (list 'index-value column-sum 'index-value)
                                   (list 'fund-return compute-weighted-mean 'fund-value 'return)
                                   (list 'index-return compute-weighted-mean 'index-value 'return)))
         (months (table-aggregate sectors 'month
                                  (list 'fund-total column-sum 'fund-value)
                                  (list 'index-total column-sum 'index-value)
                                  (list 'benchmark compute-weighted-mean 'index-value 'index-return)))
         (report (table-join sectors months 'month)))
    (define (combine-columns operator left right)
      (vector-map operator (table-column report left) (table-column report right)))
    (let* ((index-weights (combine-columns / 'index-value 'index-total))
           (active-weights (vector-map - (combine-columns / 'fund-value 'fund-total) index-weights))
           (active-returns (combine-columns - 'fund-return 'index-return)))
      (list (dot-product active-weights (combine-columns - 'index-return 'benchmark))
            (dot-product index-weights active-returns)
            (dot-product active-weights active-returns)))))
