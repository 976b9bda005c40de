# SIGTERM drains "for as long as a job that cannot be rerun needs the node", also if all
# nodes of a single machine get it, as at a shutdown. The catalog keeps its quorum throughout.
# case: severity=1
import signal

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, send_signal, wait_until

TASK_COUNT = 6

cluster = Cluster("a", node_count=3, has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
(define (write-report index)
  (close-port (open-output-file (format "{TEMPORARY_DIRECTORY}/report-~a" index)))
  (sleep 5)
  index)
(job-submit 'reports (lambda () (apply + (parallel-map write-report (iota {TASK_COUNT})))))""")
check_equal("all tasks have begun", True, wait_until(
    lambda: len(list(TEMPORARY_DIRECTORY.glob("report-*"))) == TASK_COUNT, 4))
# The control leaves one node that is not draining.
nodes = ["a0", "a1"] if IS_CONTROL else ["a0", "a1", "a2"]
send_signal([cluster.get_node_pid(node) for node in nodes], signal.SIGTERM)
check_equal("the nodes have exited", True,
            wait_until(lambda: not set(nodes) & set(cluster._groups["a"].get_pids()), 30))
cluster.stop_machines("a")
cluster.start_machines("a")
check_equal("result of the job", "15",
            cluster.connect_client().evaluate_source("(capture-error (job-result 'reports))"))
