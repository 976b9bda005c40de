# A job that handles the failure of a node does not start again. The control kills no node.
# case: timeout=90 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", 2)
client = cluster.connect_client()
client.run_setup("""
  (define (wait-for-worker node seconds)
    (let ((parent (self)))
      (spawn node (lambda () (sleep seconds) (send parent 'finished)))
      (recv ('finished 'finished))))
  (define (submit-off-c1 name thunk)
    (let submit ((index 0))
      (let ((job (job-submit (list name index) thunk)))
        (if (eq? 'c1 (cdr (assq 'node (job-status job))))
            (begin (job-cancel! job) (submit (+ index 1)))
            job))))
  (define (describe-job job)
    (let ((result (capture-error (job-result job 1))))
      (list result (cdr (assq 'run-count (job-status job))))))
  (define (serve-calls) (recv (('call from _) (reply from #t))) (serve-calls))
  (define (request-until-failure send-request)
    (let ((worker (spawn 'c1 serve-calls)))
      (guard (error ((node-down-error? error) #f))
        (do ((index 0 (+ index 1))) ((= index 20)) (send-request worker index) (sleep 0.2)))
      (wait-for-worker (current-node) 4)))
  (define (monitor-from-other-node)
    (let ((parent (self)))
      (spawn-link (if (eq? (current-node) 'a0) 'b0 'a0)
                  (lambda ()
                    (spawn-monitor 'c1 (lambda () (sleep 5)))
                    (recv (('down _ _ _) (sleep 4) (send parent 'finished)))))
      (recv)))
  (define submitted-jobs
    (list (submit-off-c1 'call (lambda () (request-until-failure call)))
          (submit-off-c1 'send/ack (lambda () (request-until-failure send/ack)))
          (submit-off-c1 'monitor monitor-from-other-node)))
  (sleep 1.5)""")
if not IS_CONTROL:
    cluster.kill_node("c1")
time.sleep(20)
check_equal("the results and run counts", "((finished 1) (finished 1) (finished 1))",
            client.evaluate_source("(map describe-job submitted-jobs)"))
