;; No update is lost silently, also if the value reaches the store through `send` and `recv`.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define total (box 0))
(define (add-hundred!) (await (async (lambda () (box-add! total 100)))))
(define parent (self))
(when is-control (add-hundred!))
(spawn (lambda () (send parent (unbox total))))
(define old-total (recv))
(unless is-control (add-hundred!))
(define expected
  (guard (raised ((error-object? raised) 100)) (set-box! total (+ old-total 1)) 101))
(format #t "expected: ~s~%actual: ~s~%" expected (unbox total))
(exit (= (unbox total) expected))
