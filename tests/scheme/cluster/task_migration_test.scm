;; The first process of a task or job migrates like any other, and its outcome still comes back.
(load "tests/scheme/cluster/support.scm")

(define (run-migrated thunk)
  (await (async 'n0 (lambda () (migrate! 'n1) (migrate! 'n2) (thunk)))))

(check-equal (run-migrated current-node) 'n2)
(check-equal (call-with-values (lambda () (run-migrated (lambda () (values 1 2)))) list) '(1 2))
(check-equal (run-migrated (lambda () (migrate! 'n0) (parallel-map - '(1 2)))) '(-1 -2))
(check-equal (guard (raised (#t (error-node raised))) (run-migrated (lambda () (error "x")))) 'n2)
(check-raises (lambda (raised) (eq? raised 'failed)) (run-migrated (lambda () (raise 'failed))))
(check-error-message (run-migrated (lambda () (kill (self)))) "the task was killed")
(check-equal (parallel-map (lambda (node) (migrate! node) (current-node)) (reverse (nodes)))
             (reverse (nodes)))

(job-submit 'migrating
            (lambda ()
              (eval '(define-syntax twice (syntax-rules () ((_ form) (list form form)))))
              (for-each (lambda (node) (migrate! node) (display (current-node))) (nodes))
              (eval '(twice (current-node)))))
(check-equal (job-result 'migrating) '(n2 n2))
(check-equal (job-log 'migrating) "n0n1n2")

;; Another process can move a task, whose monitors see an ordinary exit.
(define (check-moved-task finish-task! expected-reason)
  (let* ((parent (self))
         (task (async 'n0 (lambda () (send parent (self)) (recv) (current-node))))
         (pid (recv))
         (ref (monitor pid)))
    (migrate! pid 'n1)
    (finish-task! task pid)
    (check-equal (receive-message) (list 'down ref pid expected-reason))))

(check-moved-task (lambda (task pid) (send pid 'stop) (check-equal (await task) 'n1)) 'normal)
(check-moved-task (lambda (task pid) (task-cancel! task)) 'killed)

;; A map that is refused inside box-update! does not defer its process's migration for ever.
(check-equal (run-migrated
              (lambda ()
                (check-error-message
                 (box-update! (freeze (box '(1))) (lambda (numbers) (parallel-map - numbers)))
                 "may not block")
                (migrate! 'n1)
                (current-node)))
             'n1)
