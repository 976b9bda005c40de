;; `find-root` returns a point at a change of sign unless that is a pole. It reports a pole for a
;; bounded distribution function whose step is at a bound. The control starts below the step.
;; case: severity=3
(define is-control (get-environment-variable "CASE_CONTROL"))
(define losses (append (make-list 995 0.0) (make-list 5 50.0)))
(define (compute-excess-probability limit)
  (- (/ (count (lambda (loss) (< loss limit)) losses) 1000.0) 0.99))
(define actual
  (guard (raised (#t (error-object-message raised)))
    (find-root compute-excess-probability (if is-control -1 0) 100)))
(format #t "expected: about 0~%actual: ~s~%" actual)
(exit (and (number? actual) (< (abs actual) 1e-6)))
