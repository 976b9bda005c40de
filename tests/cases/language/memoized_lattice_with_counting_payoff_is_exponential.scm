;; docs/reference.md: `memoize` "calls `procedure` once for each list of `equal?` arguments". A
;; memoized lattice of 16 steps takes its payoff as an argument. It has 153 nodes, also if the
;; payoff counts its calls or names a log port in a branch that is never taken, as in 0.3.0. With
;; 50 steps, a call per path never returns. The control's payoffs use neither.
;; case: severity=2
(define is-control (get-environment-variable "CASE_CONTROL"))
(define (check-equal description expected actual)
  (unless (equal? actual expected)
    (format #t "expected: ~a ~s~%actual: ~s~%" description expected actual)
    (exit 1)))

(define (count-lattice-calls payoff)
  (define call-count 0)
  (define compute-value
    (memoize (lambda (payoff step level)
               (set! call-count (+ call-count 1))
               (if (= step 16)
                   (payoff level)
                   (/ (+ (compute-value payoff (+ step 1) level)
                         (compute-value payoff (+ step 1) (+ level 1)))
                      2.0)))))
  (compute-value payoff 0 0)
  call-count)

(define payoff-count 0)
(define (pay-and-count level) (set! payoff-count (+ payoff-count 1)) level)
(define log-port (open-output-string))
(define (pay-and-log level) (when (negative? level) (write level log-port)) level)
(check-equal "the call counts" '(153 153)
             (map count-lattice-calls
                  (if is-control (list abs -) (list pay-and-count pay-and-log))))
