;; `memoize` calls its procedure once for an unmodified argument, also if a box that holds the
;; argument is sent between two calls. In the control, the box holds a copy.
;; case: severity=1 nodes=1
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define draw-shock (memoize (lambda (tenors) (random-real))))
(define tenors (list 1 2 3))
(define settings (box (if is-control? (list-copy tenors) tenors)))
(define expected (draw-shock tenors))
(await (async (lambda () (length (unbox settings)))))
(define actual (draw-shock tenors))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (= actual expected))
