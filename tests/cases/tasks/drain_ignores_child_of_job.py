# case: timeout=80 severity=1
# Stopping a node with SIGTERM does not fail a job without effects that waits for its child
# process on that node. The child moves, or the job starts again.
import signal

from harness import IS_CONTROL, Cluster, check_equal, send_signal

cluster = Cluster("a", node_count=2, has_namespaces=True)
client = cluster.connect_client()
# Under --control the job begins with an effect, after which its processes may migrate.
client.run_setup(f"""
  (job-submit 'eod (lambda ()
                     {"(group-join! 'jobs)" if IS_CONTROL else ""}
                     (do () ((memq 'b1 (nodes))) (sleep 0.05))
                     (run-on-node (if (memq 'b0 (nodes)) 'b0 'b1) (lambda () (sleep 25) 42))))""")
cluster.start_machines("b")
client.run_setup("(sleep 1)")
send_signal([cluster.get_node_pid("b0")], signal.SIGTERM)
check_equal("the result", "42", client.evaluate_source("(capture-error (job-result 'eod 65))", 70))
