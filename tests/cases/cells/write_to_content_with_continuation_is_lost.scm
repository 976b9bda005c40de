;; A write to the content of a shared box raises, also if that content contains a continuation.
;; case: nodes=2 severity=1
(define is-control (get-environment-variable "CASE_CONTROL"))
(define checkpoint (await (async 'n0 (lambda () (box #f)))))

(define (advance-checkpoint)
  (set-box! checkpoint (vector 1 (if is-control #f (call/cc values))))
  (guard (raised ((read-only-error? raised) 'read-only))
    (vector-set! (unbox checkpoint) 0 2)
    (vector-ref (unbox checkpoint) 0)))

(define actual (await (async 'n1 advance-checkpoint)))
(unless (memv actual '(read-only 2))
  (format #t "expected: a read-only error, or the written value 2~%actual: ~s~%" actual)
  (exit 1))
