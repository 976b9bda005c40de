;; docs/tasks.md: each copy of a memoized procedure has its own cache. A map returns 20,000 pricers
;; that each call one memoized discount function, so each has a copy. Calling them all takes about
;; as long as with 20,000 separately memoized functions (the control), and well under a second.
;; case: nodes=1 severity=2
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (compute-discount time) (exp (* -0.05 time)))
(define get-discount (memoize compute-discount))
(define (make-pricer notional)
  (let ((get-discount (if is-control (memoize compute-discount) get-discount)))
    (lambda () (* notional (get-discount 1.0)))))

(define pricers (parallel-map make-pricer (iota 20000)))
(define start (current-jiffy))
(for-each (lambda (pricer) (pricer)) pricers)
(define seconds (/ (- (current-jiffy) start) (inexact (jiffies-per-second))))
(format #t "expected: under 1 s~%actual: ~,2F s~%" seconds)
(exit (< seconds 1))
