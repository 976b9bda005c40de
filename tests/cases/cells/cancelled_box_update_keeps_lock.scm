;; Cancelling a task whose box-update! procedure does not return ends that
;; procedure, so other writers of the box proceed, also if the home is another node.
;; case: nodes=2 threads=2 severity=2
(define home (first (nodes)))
(define total (await (async home (lambda () (box 0)))))
(define task
  (async (if (get-environment-variable "CASE_CONTROL") home (second (nodes)))
         (lambda () (box-update! total (lambda (old-total) (let loop () (loop)))))))
(sleep 1)
(task-cancel! task)

(define actual
  (guard (raised ((timeout-error? raised) 'timeout))
    (await (async home (lambda () (box-add! total 1))) 10)))
(unless (eqv? actual 1)
  (format #t "expected: 1 from box-add! within 10 s~%actual: ~s~%" actual)
  (exit 1))
