;; A task's result is a mutable copy, also if it is a large value with literals that was frozen before.
;; case: nodes=2 severity=1
(define rows (vector-tabulate (lambda (index) (cons index "name")) 100000))
;; The second store moves `rows` into a segment.
(define cell (await (async (lambda () (box #f)))))
(set-box! cell rows)
(set-box! cell rows)
(unless (get-environment-variable "CASE_CONTROL") (freeze rows))
(define actual (frozen? (await (async (lambda () rows)))))
(format #t "expected: (frozen? result) is #f~%actual: ~s~%" actual)
(exit (not actual))
