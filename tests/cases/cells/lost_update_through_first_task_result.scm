;; No update is lost silently, also if a task read the cell before its result first shared it.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define result (await (async (lambda () (let ((total (box 0))) (cons total (unbox total)))))))
(define total (car result))
(define old-total (if is-control (unbox total) (cdr result)))
(await (async (lambda () (box-add! total 100))))
(define expected
  (guard (raised ((error-object? raised) 100)) (set-box! total (+ old-total 1)) 101))
(format #t "expected: ~s~%actual: ~s~%" expected (unbox total))
(exit (= (unbox total) expected))
