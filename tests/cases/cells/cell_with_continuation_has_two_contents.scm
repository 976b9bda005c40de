;; Every holder of a shared box reads the same content, also if that content contains a continuation.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define checkpoint (await (async 'n0 (lambda () (box #f)))))
(define (read-step) (vector-ref (unbox checkpoint) 0))

(define (run-simulation)
  (let ((state (vector 1 (if is-control #f (call/cc values)))))
    (set-box! checkpoint state)
    (vector-set! state 0 2)             ; This is never stored in the box.
    (list (read-step) (await (async 'n0 read-step)))))

(define actual (await (async 'n1 run-simulation)))
(unless (equal? actual '(1 1))
  (format #t "expected: (1 1) from the storing process and from the home~%actual: ~s~%" actual)
  (exit 1))
