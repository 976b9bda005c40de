# An idempotent job that waits in `recv` for a worker starts again when the worker's node fails.
# The control kills no node.
# case: timeout=90 severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", 2)
client = cluster.connect_client()
client.run_setup("""
  (define (wait-for-worker)
    (let ((parent (self)))
      (spawn (last (delete (current-node) (nodes))) (lambda () (sleep 5) (send parent 'finished)))
      (recv)))
  (job-submit 'waiter (idempotent wait-for-worker))
  (sleep 1)""")
worker_node = client.evaluate_source(
    "(last (delete (cdr (assq 'node (job-status 'waiter))) (nodes)))")
if not IS_CONTROL:
    cluster.kill_node(worker_node)
check_equal("the result", "finished", client.evaluate_source("(job-result 'waiter 18)", 40))
