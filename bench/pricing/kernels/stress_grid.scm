;; The value of 1,000 calls in 10 sectors on a grid of 21 spot and 9 volatility shocks.
;; Style: trades as alists, and totals in a hash table with list keys.

(define book
  (list-tabulate 1000 (lambda (index)
                        `((sector . ,(modulo index 10))
                          (strike . ,(draw-uniform 1 index 80 120))
                          (expiry . ,(draw-uniform 2 index 0.1 3))
                          (quantity . ,(- (modulo index 17) 5))))))

(define (get-field trade name) (cdr (assq name trade)))

(define (value-trade trade spot volatility)
  (let* ((strike (* (get-field trade 'strike) (exp (* -0.03 (get-field trade 'expiry)))))
         (deviation (* volatility (sqrt (get-field trade 'expiry))))
         (d1 (+ (/ (log (/ spot strike)) deviation) (* 0.5 deviation))))
    (* (get-field trade 'quantity)
       (- (* spot (normal-cdf d1)) (* strike (normal-cdf (- d1 deviation)))))))

(define (run-kernel)
  (let ((totals (make-hash-table)))
    (do ((spot 80 (+ spot 2))) ((> spot 120) (hash-table-values totals))
      (do ((points 10 (+ points 5))) ((> points 50))
        (for-each (lambda (trade)
                    (hash-table-update!/default
                     totals
                     (list spot points (get-field trade 'sector))
                     (lambda (total) (+ total (value-trade trade spot (* 0.01 points))))
                     0))
                  book)))))
