;; TASK7 (docs/tasks.md): `task-cancel!` kills the processes that a task has started on any node,
;; also after the task has returned or raised. A task that is not cancelled keeps its processes.
;; case: nodes=2 severity=1
(define (start-worker node)
  (spawn node (lambda () (let loop () (recv (('call from _) (reply from #t))) (loop)))))

(define (is-killed? pid)
  (let ((ref (monitor pid)))
    (recv (('down _ _ _) #t) (after 20 (demonitor ref) #f))))

(define (check-cancellation start-task end)
  (for-each
   (lambda (node)
     (let* ((kept-task (start-task (lambda () (end (start-worker node)))))
            (task (start-task (lambda () (end (start-worker node)))))
            (get-worker (lambda (task) (guard (pid ((pid? pid) pid)) (await task))))
            (kept-worker (get-worker kept-task))
            (worker (get-worker task)))
       (call worker 'ping)
       (task-cancel! task)
       (unless (is-killed? worker) (error "a worker has survived the cancellation on" node))
       (call kept-worker 'ping)))
   (nodes)))

(for-each (lambda (end)
            (check-cancellation async end)
            (check-cancellation (lambda (thunk) (async (car (nodes)) thunk)) end))
          (list values raise))

;; Inside a job without effects, the worker still waits for the permit, and prints if it survives.
(job-result
 (job-submit 'eod
   (lambda ()
     (let ((task (async (lambda () (spawn (lambda () (sleep 3) (display "survived"))) #t))))
       (await task)
       (task-cancel! task)
       (sleep 4)))))
(unless (equal? (job-log 'eod) "") (error "a job's worker has survived the cancellation"))
