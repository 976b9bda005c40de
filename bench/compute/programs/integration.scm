;; Higher-order numerical code: floats pass through closures.
(define (integrate-function function low high step-count)
  (let ((width (/ (- high low) step-count)))
    (do ((index 0 (+ index 1))
         (sum 0 (+ sum (function (+ low (* width (+ index 0.5)))))))
        ((= index step-count) (* sum width)))))

(define (make-derivative function)
  (lambda (x) (/ (- (function (+ x 0.001)) (function (- x 0.001))) 0.002)))

(define (run-kernel step-count)
  (integrate-function
   (lambda (y)
     (integrate-function (make-derivative (lambda (x) (/ (expt x 2) (+ 1 (* x y))))) 0.0 y step-count))
   0.0 2.0 step-count))
