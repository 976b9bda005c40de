# A job starts again if it waits for a lost process that one of its tasks has spawned. The control
# kills no node.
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
      result))
  (define (wait-in-task)
    (await (async 'a0 (lambda () (wait-for-worker (last (nodes)) 5)))))
  (define (spawn-from-task)
    (let ((parent (self)))
      (await (async (last (nodes))
                    (lambda () (spawn (lambda () (sleep 5) (send parent 'finished))))))
      (recv)))
  (define submitted-jobs
    (list (submit-off-c1 'wait wait-in-task) (submit-off-c1 'spawn spawn-from-task)))
  (sleep 1.5)""")
if not IS_CONTROL:
    cluster.kill_node("c1")
time.sleep(20)
check_equal("the results", "(finished finished)",
            client.evaluate_source("(map describe-job submitted-jobs)"))
