;; Fits an SVI smile by searching a grid.
;; Style: parameters in lists, with `apply` and `map` over several lists.

(define log-strikes (map first input-rows))
(define variances (map second input-rows))

(define (compute-svi k level slope skew width)
  (+ level (* slope (+ (* skew k) (sqrt (+ (* k k) (* width width)))))))

(define (compute-error parameters)
  (apply + (map (lambda (k variance) (expt (- (apply compute-svi k parameters) variance) 2))
                log-strikes
                variances)))

(define (list-combinations axes)
  (if (null? axes)
      '(())
      (append-map (lambda (rest) (map (lambda (value) (cons value rest)) (car axes)))
                  (list-combinations (cdr axes)))))

(define grid
  (list-combinations (list (iota 10 0.0 0.01) (iota 10 0.0 0.03) (iota 10 -0.9 0.1) (iota 10 0.1 0.1))))

(define (run-kernel) (list (reduce min 0 (map compute-error grid))))
