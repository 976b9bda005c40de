;; Bootstraps 2,000 discount curves from 30 annual par swap rates.
;; Style: alists, fold and apply +.

(define quotes
  (map (lambda (tenor) (cons tenor (+ 0.02 (* 0.004 (log tenor))))) (iota 30 1)))

(define (shift-quotes shift)
  (map (lambda (entry) (cons (car entry) (+ (cdr entry) shift))) quotes))

(define (bootstrap-curve quotes)
  (fold (lambda (entry curve)
          (let ((rate (cdr entry)) (annuity (apply + (map cdr curve))))
            (alist-cons (car entry) (/ (- 1 (* rate annuity)) (+ 1 rate)) curve)))
        '()
        quotes))

(define (run-kernel)
  (map (lambda (scenario)
         (cdr (assv 20 (bootstrap-curve (shift-quotes (* 1e-5 (- scenario 1000)))))))
       (iota 2000)))
