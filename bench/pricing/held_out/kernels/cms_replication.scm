;; Convexity adjustments of CMS rates, by replication with normal swaptions.
;; Style: a general integrator that takes a procedure.

(define (integrate-simpson procedure lower upper count)
  (let ((width (/ (- upper lower) count)))
    (do ((index 1 (+ index 1))
         (sum (+ (procedure lower) (procedure upper))
              (+ sum (* (if (odd? index) 4 2) (procedure (+ lower (* index width)))))))
        ((= index count) (* sum width 1/3)))))

(define (price-swaption kind forward strike deviation)
  (let* ((sign (case kind ((payer) 1) ((receiver) -1)))
         (d (/ (* sign (- forward strike)) deviation)))
    (* deviation (+ (* d (normal-cdf d)) (* 0.3989422804014327 (exp (* -0.5 d d)))))))

(define (compute-adjustment forward years volatility)
  (define (replicate kind lower upper)
    (integrate-simpson (lambda (strike)
                         (/ (price-swaption kind
                                            forward
                                            strike
                                            (* (sqrt years) volatility (+ 1 (* 20 (square (- strike forward))))))
                            (+ 1 strike)))
                       lower
                       upper
                       200))
  (+ (replicate 'receiver -0.05 forward) (replicate 'payer forward 0.2)))

(define (run-kernel) (list (apply + (map (lambda (row) (apply compute-adjustment row)) input-rows))))
