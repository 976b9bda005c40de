# A job that stalls after the loss of a worker starts again, also if one of its processes waits in a
# `call` to another. The control waits for the worker directly.
# case: timeout=90 severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", 2)
client = cluster.connect_client()
client.run_setup(f"""
  (define (await-worker)
    (let ((parent (self)) (node (if (memq 'c1 (nodes)) 'c1 'a0)))
      (spawn node (lambda () (sleep 4) (send parent 'finished)))
      (recv)))
  (define (run-job)
    (sleep 0.3)
    {"(await-worker)" if IS_CONTROL else "(run-on-node (current-node) await-worker)"})
  (define job
    (let submit ((index 0))
      (let ((job (job-submit index run-job)))
        (if (eq? 'c1 (cdr (assq 'node (job-status job))))
            (begin (job-cancel! job) (submit (+ index 1)))
            job))))
  (sleep 2.5)""")
cluster.kill_node("c1")
check_equal("the result", "finished", client.evaluate_source("(job-result job 25)"))
