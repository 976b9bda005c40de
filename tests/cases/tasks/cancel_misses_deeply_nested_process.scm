;; `task-cancel!` of a task at depth 20 kills a process that a finished task 20 levels below it has
;; started. In the control, both depths are 5.
;; case: nodes=2 severity=3
(define depth (if (get-environment-variable "CASE_CONTROL") 5 20))
(define (call-nested level thunk)
  (if (zero? level) (thunk) (await (async (lambda () (call-nested (- level 1) thunk))))))
(define (cancel-parent-of-process)
  (let* ((canceller (self))
         (task (async (lambda ()
                        (send canceller (call-nested depth (lambda () (spawn (lambda () (recv))))))
                        (recv)))))
    (monitor (recv))
    (task-cancel! task)
    (recv (('down _ _ _) 'exited) (after 3 'running))))

(define actual (call-nested depth cancel-parent-of-process))
(format #t "expected: exited~%actual: ~s~%" actual)
(exit (eq? actual 'exited))
