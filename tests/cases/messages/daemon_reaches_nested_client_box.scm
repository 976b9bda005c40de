;; `spawn-daemon` raises if its thunk reaches a box of a client, also through a server's box.
;; case: nodes=2 severity=3
(define client-box (box 1))
(define outer-box
  (if (get-environment-variable "CASE_CONTROL")
      (box client-box)
      (await (async (first (nodes)) (lambda () (box client-box))))))
(define actual
  (guard (raised ((error-object? raised) 'error))
    (spawn-daemon (first (nodes)) (lambda () (recv) (unbox (unbox outer-box))))))
(unless (eq? actual 'error)
  (format #t "expected: an error from spawn-daemon~%actual: ~s~%" actual)
  (exit 1))
