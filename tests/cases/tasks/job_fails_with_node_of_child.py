# A job without effects starts again if it fails because the node of its child has crashed.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", node_count=3, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (job-submit 'eod (lambda ()
                     (run-on-node (last (delete (current-node) (nodes))) (lambda () (sleep 3) 42))))
  (sleep 1)""")
if not IS_CONTROL:
    cluster.kill_node(client.evaluate_source(
        "(last (delete (cdr (assq 'node (job-status 'eod))) (nodes)))"))
check_equal("the result", "42", client.evaluate_source("(capture-error (job-result 'eod 30))", 40))
