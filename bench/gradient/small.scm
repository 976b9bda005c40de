;; Usage: alate run --threads 1 small.scm
;; Prints the nanoseconds of a valuation and of a gradient of one Black-Scholes call.

(include "../measurement.scm")

(define price-call
  (match-lambda
    ((spot strike volatility rate expiry)
     (let* ((deviation (* volatility (sqrt expiry)))
            (d1 (+ (/ (+ (log (/ spot strike)) (* rate expiry)) deviation) (/ deviation 2))))
       (- (* spot (normal-cdf d1))
          (* strike (exp (- (* rate expiry))) (normal-cdf (- d1 deviation))))))))

(define call-count 20000)
(define last-result (box #f))

(define (measure-nanoseconds procedure)
  (define (run-call index)
    (set-box! last-result (procedure (list (+ 90.0 (* 1e-3 index)) 100.0 0.2 0.03 1.5))))
  (apply min (list-tabulate 9 (lambda (repetition)
                                (/ (measure-seconds (lambda () (repeat-times call-count run-call)))
                                   call-count 1e-9)))))

(write (list (measure-nanoseconds price-call)
             (measure-nanoseconds
              (lambda (point) (let-values (((value greeks) (gradient price-call point))) greeks)))))
(newline)
