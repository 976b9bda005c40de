# A job that waits for a worker does not start again if the worker's node is paused for 11 s.
# case: timeout=90 severity=2
import time

from harness import Cluster, check_equal, pause_processes

cluster = Cluster("abc", 2)
client = cluster.connect_client()
client.run_setup("""
  (define (wait-for-worker)
    (let ((parent (self)))
      (spawn (last (delete (current-node) (nodes))) (lambda () (sleep 5) (send parent 'finished)))
      (recv)))
  (job-submit 'waiter wait-for-worker)
  (sleep 1)""")
worker_node = client.evaluate_source(
    "(last (delete (cdr (assq 'node (job-status 'waiter))) (nodes)))")
with pause_processes([cluster.get_node_pid(worker_node)]):
    time.sleep(11)
check_equal("the result", "finished", client.evaluate_source("(job-result 'waiter 30)", 40))
check_equal("the run count", "1",
            client.evaluate_source("(cdr (assq 'run-count (job-status 'waiter)))"))
