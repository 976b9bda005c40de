;; docs/shared-cells.md: (set! x (+ x operand)) is one operation if no other operand depends on the
;; cell, and `assert` does not count as a test. The value of compute-cost does not depend on `total`,
;; so the addition must not raise.
;; case: severity=2 threads=2
(define control? (get-environment-variable "CASE_CONTROL"))
(define (check-equal expected actual)
  (unless (equal? expected actual) (error "expected and actual differ:" expected actual)))
(define total 0)
(define (compute-cost index)
  (assert (>= total 0))
  (sleep 0.05)
  (* index 2))
(define (compute-unchecked-cost index) (sleep 0.05) (* index 2))
(if control?
    (parallel-map (lambda (index) (set! total (+ total (compute-unchecked-cost index)))) (iota 4))
    (parallel-map (lambda (index) (set! total (+ total (compute-cost index)))) (iota 4)))
(check-equal 12 total)
