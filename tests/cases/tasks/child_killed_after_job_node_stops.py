# A process that a finished job has started can still spawn on another live node after
# the job's node has been restarted. Its child is not killed.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", node_count=3, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (get-price) (sleep 0.5) 42)
  (define (start-service)
    (let ((other-nodes (delete (current-node) (nodes))))
      (spawn (first other-nodes)
             (lambda ()
               (do () (#f)
                 (recv (('call from _)
                        (reply from
                               (capture-error (run-on-node (second other-nodes) get-price))))))))))
  (define service (job-result (job-submit 'start start-service)))""")
check_equal("the first reply", "42", client.evaluate_source("(call service 'price)"))
if not IS_CONTROL:
    cluster.restart_node(client.evaluate_source("(cdr (assq 'node (job-status 'start)))"))
time.sleep(2)
check_equal("the later replies", "(42)", client.evaluate_source(
    "(delete-duplicates (list-tabulate 3 (lambda (_) (call service 'price))))"))
