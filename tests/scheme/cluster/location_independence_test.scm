;; Behavior that must be the same on the client and on a server.
(load "tests/scheme/cluster/support.scm")

(for-each
 (lambda (node)
   (check-equal (run-on node command-line) (command-line))
   (check-equal (await (async node command-line)) (command-line))
   (check-error-message (await (async node (lambda () (exit 3)))) "exited with the status")
   (let-values (((server ref) (spawn-monitor node (lambda () (recv)))))
     (register! 'server server)
     (check-equal (whereis 'server) server)
     (check-error-message (register! 'server (self)) "already registered")
     (send server 'stop)
     (check-equal (receive-message) (list 'down ref server 'normal))
     (check-equal (whereis 'server) #f)
     (check-raises no-process-error? (register! 'server server))))
 (list (current-node) (get-server 0)))

(check-equal (guard (raised (#t (list raised (error-task-index raised) (error-task-index 'other))))
               (parallel-map (lambda (number) (if (odd? number) (raise 'odd) number)) '(0 2 3)))
             '(odd 2 #f))

;; An escape from a remote box-update! must not run the rest of the caller at the home.
(let ((cell (box 0)) (resume-count (box 0)))
  (check-error-message
   (run-on (get-server 0)
           (lambda ()
             (call/cc (lambda (return) (box-update! cell return)))
             (box-add! resume-count 1)))
   "cannot escape")
  (check-equal (list (box-add! cell 1) (unbox resume-count)) '(1 0)))

(check-equal (call/cc (lambda (return)
                        (with-exception-handler
                         (lambda (raised) (return (error-task-index raised)))
                         (lambda () (parallel-map return '(0))))))
             0)
