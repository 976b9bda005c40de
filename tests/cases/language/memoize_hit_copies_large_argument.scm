;; A cache hit of `memoize` must not cost a copy of the argument, also if that holds a procedure or
;; a box. The control stores a number in place of the procedure.
;; case: severity=2
(define is-control (get-environment-variable "CASE_CONTROL"))
(define-record-type market (make-market quotes curve) market? (quotes market-quotes) (curve market-curve))
(define rate 0.03)
(define (discount years) (exp (- (* rate years))))
(define today (make-market (map (lambda (index) (list index (number->string index))) (iota 100000))
                           (if is-control rate discount)))
(define count-quotes (memoize (lambda (market) (length (market-quotes market)))))
(define (get-cpu-seconds) (cdr (assq 'cpu-seconds (node-stats))))
(define start-time (get-cpu-seconds))
(do ((index 0 (+ index 1))) ((= index 2000)) (count-quotes today))
(define seconds (- (get-cpu-seconds) start-time))
(format #t "expected: 2000 hits in under 1 s of CPU time~%actual: ~a s~%" seconds)
(exit (< seconds 1))
