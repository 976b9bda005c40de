(load "tests/scheme/process/support.scm")

(check-equal (get-exit-reason (lambda () 'result)) 'normal)
(check-equal (get-exit-reason (lambda () (raise '(failed 1)))) '(failed 1))
(check-equal (get-exit-reason (lambda () (process-exit "custom") (send parent 'resumed))) "custom")
(check-equal (get-exit-reason (lambda () (kill (self)) (send parent 'resumed))) 'killed)
(check-equal (error-object-message (get-exit-reason (lambda () (error "failed" 1)))) "failed")
(check-equal (unbox (get-exit-reason (lambda () (raise (box 5))))) 5)
(check-equal (await-down (monitor (make-exited-pid))) 'no-process)
(check-equal (await-down (monitor-node 'no-such-node)) 'node-down)
(check-raises node-down-error? (spawn 'no-such-node (lambda () #t)))

;; `kill` stops a computing process, even one that traps exits.
(let-values (((pid ref) (spawn-monitor
                         (lambda () (trap-exits! #t) (send parent 'ready) (let loop () (loop))))))
  (recv ('ready (kill pid)))
  (check-equal (await-down ref) 'killed))

;; A failure crosses a chain of links, and a normal exit does not.
(define (link-chain depth)
  (if (= depth 0) (raise 'failed) (spawn-link (lambda () (link-chain (- depth 1)))))
  (wait-forever))
(check-equal (get-exit-reason (lambda () (link-chain 1000))) 'failed)
(check-equal (get-exit-reason
              (lambda ()
                (await-down (monitor (spawn-link (lambda () #t))))
                (process-exit 'survived)))
             'survived)
(check-equal (get-exit-reason (lambda () (link (make-exited-pid)) (wait-forever))) 'no-process)

(trap-exits! #t)
(let ((pid (spawn-link (lambda () #t))))
  (check-equal (recv) (list 'exit pid 'normal)))

(let* ((pid (spawn-link wait-forever))
       (removed-ref (monitor pid))
       (ref (monitor pid)))
  (unlink pid)
  (demonitor removed-ref)
  (kill pid)
  (check-equal (await-down ref) 'killed))

;; A monitor that races with the exit gets exactly one message.
(do ((index 0 (+ index 1))) ((= index 5000))
  (check-true (memq (await-down (monitor (spawn (lambda () #t)))) '(normal no-process))))
(check-equal (drain-mailbox) '())

;; Process records work again after their memory has been returned to the OS.
(do ((round 0 (+ round 1))) ((= round 2))
  (check-equal (get-exit-reason (lambda () (link-chain 10000))) 'failed)
  (collect-garbage))
