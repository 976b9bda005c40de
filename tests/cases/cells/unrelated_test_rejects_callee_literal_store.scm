;; A race-free program must not raise "an update would be lost". No test reads `status`,
;; the store is of a literal, and the process has read the latest content. docs/shared-cells.md
;; makes a literal store that no test of the cell guards a plain write.
;; case: severity=3
(define status 'new)
(define (mark-done!) (set! status 'done))
(define (run-batch valid? input)
  (display status)
  (when (valid? input)
    (await (async (lambda () (set! status 'running))))
    (display status)
    (mark-done!)))
;; The control shares `status` before the test.
(when (get-environment-variable "CASE_CONTROL") (await (async (lambda () status))))
(run-batch odd? 1)
(exit (eq? status 'done))
