# A job that makes progress finishes after the failure of a node that it no longer needs. The first
# waits in a `recv` with a timeout. The second waits for a task, and has an idle logger process.
# The control kills no node.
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
  (define (wait-with-timeout)
    (spawn 'c1 (lambda () (sleep 100)))
    (recv (result result) (after 8 'finished)))
  (define (compute-with-logger)
    (spawn 'c1 (lambda () (sleep 100)))
    (spawn (lambda () (let loop () (display (recv)) (loop))))
    (await (async 'a0 (lambda () (sleep 8) 'finished))))
  (define submitted-jobs
    (list (submit-off-c1 'timeout wait-with-timeout) (submit-off-c1 'logger compute-with-logger)))
  (sleep 1.5)""")
if not IS_CONTROL:
    cluster.kill_node("c1")
time.sleep(20)
check_equal("the results and run counts", "((finished 1) (finished 1))",
            client.evaluate_source("(map describe-job submitted-jobs)"))
