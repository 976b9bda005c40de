;; Squared slippage of trades against the VWAP of their ticker and minute.
;; Style: a hash table of mutable accumulators.

(define trades
  (map (lambda (row)
         (vector (+ (* 100 (exact (floor (first row)))) (exact (floor (second row))))
                 (third row)
                 (fourth row)))
       input-rows))

(define (run-kernel)
  (let ((bars (make-hash-table)))
    (for-each (lambda (trade)
                (let ((price (vector-ref trade 1)) (size (vector-ref trade 2)))
                  (hash-table-update!/default bars
                                              (vector-ref trade 0)
                                              (lambda (bar)
                                                (cons (+ (car bar) (* price size)) (+ (cdr bar) size)))
                                              '(0.0 . 0.0))))
              trades)
    (list (fold (lambda (trade total)
                  (let ((bar (hash-table-ref bars (vector-ref trade 0))))
                    (+ total
                       (* (vector-ref trade 2)
                          (square (- (vector-ref trade 1) (/ (car bar) (cdr bar))))))))
                0.0
                trades))))
