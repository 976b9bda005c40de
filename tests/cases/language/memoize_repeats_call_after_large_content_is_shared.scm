;; `memoize` calls its procedure once for an unmodified argument of 2.4 MB, also if a box that holds
;; the argument is sent between two calls. In the control, the box holds a copy.
;; case: severity=3 nodes=1
(define is-control? (get-environment-variable "CASE_CONTROL"))
(define draw-shock (memoize (lambda (prices) (random-real))))
(define prices (make-vector 300000 1))
(define settings (box (if is-control? (vector-copy prices) prices)))
(define expected (draw-shock prices))
(await (async (lambda () (vector-length (unbox settings)))))
(define actual (draw-shock prices))
(format #t "expected: ~s~%actual: ~s~%" expected actual)
(exit (= actual expected))
