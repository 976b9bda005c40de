;; No update is lost silently, also if one process reads the cell and a task that captures the value
;; stores it.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-hundred!) (await (async (lambda () (box-add! total 100)))))
(when is-control (add-hundred!))
(define old-total (unbox total))
(unless is-control (add-hundred!))
(define expected
  (guard (raised ((error-object? raised) 100))
    (await (async (lambda () (set-box! total (+ old-total 1)))))
    101))
(format #t "expected: ~s~%actual: ~s~%" expected (unbox total))
(exit (= (unbox total) expected))
