;; 2,000 tasks each add a record that refers to one captured 56 KB curve to a shared list. The curve
;; must not be transferred and kept once per store. The control freezes the curve.
;; case: severity=2 nodes=2
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define curve ((if is-control? freeze values) (make-f64vector 7000 1.0)))
(define results '())
(parallel-map (lambda (index) (set! results (cons (cons index curve) results)) #t) (iota 2000))
(define megabytes (quotient (cdr (assq 'bytes-received (node-stats (current-node)))) 1000000))
(format #t "expected: under 10 MB received~%actual: ~a MB~%" megabytes)
(exit (and (= (length results) 2000) (< megabytes 10)))
