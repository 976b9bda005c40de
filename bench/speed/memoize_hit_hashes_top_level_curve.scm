;; A hit of `memoize` takes microseconds, also if its argument is a procedure that reads an
;; unmodified top-level curve of 2,000 points, as in 0.3.0. The control freezes the curve.
;; case: severity=3
(define is-control (get-environment-variable "CASE_CONTROL"))
(define curve
  ((if is-control freeze values) (map (lambda (day) (cons day (* 0.01 day))) (iota 2000))))
(define (get-rate day) (cdr (assv day curve)))
(define apply-model (memoize (lambda (model day) (model day))))

(define start (current-jiffy))
(do ((count 0 (+ count 1))) ((= count 20000)) (apply-model get-rate 3))
(define seconds (/ (- (current-jiffy) start) (inexact (jiffies-per-second))))
(format #t "expected: 20,000 hits in under 0.5 s~%actual: ~,2F s~%" seconds)
(exit (< seconds 0.5))
