;; `task-cancel!` kills the processes that the task has started, also one that it spawned in
;; the procedure of a `box-update!`. The control runs the task on the home of the box.
;; case: nodes=2 severity=3
(define parent (self))
(define worker-box (await (async 'n0 (lambda () (box #f)))))
(define task
  (async (if (get-environment-variable "CASE_CONTROL") 'n0 'n1)
         (lambda ()
           (send parent (box-update! worker-box (lambda (old) (or old (spawn (lambda () (recv)))))))
           (recv))))
(monitor (recv))
(task-cancel! task)
(define reason (recv (('down _ _ reason) reason) (after 3 'still-running)))
(unless (eq? reason 'killed) (format #t "expected: killed~%actual: ~s~%" reason))
(exit (eq? reason 'killed))
