;; P2, VAL1, VAL3: a sent value is as it was at the send. A task or job forces a captured promise,
;; and then starts a map that uses it. The nested tasks get it unforced and compute other values,
;; whereas the same procedure in a client or spawned process gives one value. No fault is needed.
;; case: severity=1 nodes=3
(define scenario (delay (random-integer 1000000000)))
(define (list-scenarios)
  (let ((own (force scenario)))
    (cons own (parallel-map (lambda (index) (force scenario)) '(0 1)))))
(define scenarios
  (if (get-environment-variable "CASE_CONTROL")
      (list-scenarios)
      (job-result (job-submit 'risk list-scenarios))))
(unless (apply = scenarios) (error "expected one value of the promise, but got" scenarios))
