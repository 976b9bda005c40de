# After the loss of a worker, a job starts again only if its processes wait for nothing but each
# other. The first three jobs are in a `recv` without a timeout almost throughout, and yet finish.
# The next four depend on a timeout or on the reply to a call.
# case: timeout=90 severity=2
from harness import Cluster, check_equal

cluster = Cluster("abc", 2)
client = cluster.connect_client()
client.run_setup("""
  (define deadline (+ (current-second) 15))
  (define (is-due?) (> (current-second) deadline))
  (define (sleep-until-due) (do () ((is-due?)) (sleep 0.1)))
  (define exiting-daemon (spawn-daemon 'a0 sleep-until-due))
  (define replying-daemon
    (spawn-daemon 'a0 (lambda () (sleep-until-due) (let loop () (send (recv) 'finished) (loop)))))
  (define (exchange-messages)
    (let* ((parent (self))
           (echo (spawn (if (eq? (current-node) 'a0) 'b0 'a0)
                        (lambda () (let loop () (send parent (recv)) (loop))))))
      (do () ((is-due?)) (send echo 'ping) (recv))))
  (define (wait-with-linked-helper)
    (spawn-link 'b0 (lambda () (recv)))
    (when (memq 'c1 (nodes)) (recv)))
  (define (wait-with-reused-timer)
    (await (async (lambda () (sleep 0.3))) 13)
    (recv (message message) (after 14 #t)))
  (define (call-until-timeout)
    (capture-error (call (spawn (lambda () (recv) (recv))) #t 14)))
  (define (submit-off-c1 name thunk wrap)
    (define (run-job)
      (sleep 0.5)
      (when (memq 'c1 (nodes)) (spawn 'c1 (lambda () (sleep 100))))
      (thunk))
    (let submit ((index 0))
      (let ((job (job-submit (list name index) (wrap run-job))))
        (if (eq? 'c1 (cdr (assq 'node (job-status job))))
            (begin (job-cancel! job) (submit (+ index 1)))
            job))))
  (define (count-runs job) (job-result job 40) (cdr (assq 'run-count (job-status job))))
  (define active-jobs
    (list (submit-off-c1 'exchange exchange-messages values)
          (submit-off-c1 'monitor (lambda () (monitor exiting-daemon) (recv) #t) values)
          (submit-off-c1 'request (lambda () (send replying-daemon (self)) (recv)) idempotent)
          (submit-off-c1 'reused-timer wait-with-reused-timer values)
          (submit-off-c1 'timed-call call-until-timeout values)
          (submit-off-c1 'active-callee (lambda () (run-on-node 'b0 sleep-until-due) #t) values)
          (submit-off-c1 'daemon-call (lambda () (capture-error (call exiting-daemon #t))) values)))
  (define stalled-job (submit-off-c1 'linked wait-with-linked-helper values))
  (sleep 2.5)""")
cluster.kill_node("c1")
check_equal("the run counts", "(1 1 1 1 1 1 1)",
            client.evaluate_source("(map count-runs active-jobs)", 60))
check_equal("the last run count", "2", client.evaluate_source("(count-runs stalled-job)", 60))
