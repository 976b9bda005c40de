;; The delta-gamma VaR of 1,000 positions on 100 named risk factors over 500 scenarios.
;; Style: a table of positions, and a hash table with string keys per scenario.

(define (get-factor-name index) (string-append "EQ" (number->string (modulo index 100))))

(define positions
  (rows->table '(factor delta gamma)
               (list-tabulate 1000 (lambda (index)
                                     (list (get-factor-name index)
                                           (draw-uniform 1 index -50 100)
                                           (draw-uniform 2 index -10 10))))))

(define scenarios
  (list-tabulate 500 (lambda (day)
                       (alist->hash-table
                        (map (lambda (index)
                               (cons (get-factor-name index) (draw-uniform 3 index -0.05 0.05)))
                             (iota 100 (* 100 day)))))))

(define (compute-profit scenario)
  (vector-fold (lambda (total factor delta gamma)
                 (let ((shock (hash-table-ref scenario factor)))
                   (+ total (* delta shock) (* 0.5 gamma shock shock))))
               0
               (table-column positions 'factor)
               (table-column positions 'delta)
               (table-column positions 'gamma)))

(define (run-kernel) (list (quantile (map compute-profit scenarios) 0.01)))
