# A cancelled job keeps its log if its node stays up and reachable, also if another
# server pauses for 2.4 s during `job-cancel!`.
# case: timeout=120 severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
for index in range(8):
    client.run_setup(f"""
      (job-submit {index} (lambda () (display (make-string 10000 #\\x)) (sleep 1000)))
      (let poll () (when (< (string-length (job-log {index})) 10000) (sleep 0.1) (poll)))
      (sleep 1)""")
    runner = client.evaluate_source(f"(cdr (assq 'node (job-status {index})))")
    other_node = {"a0": "b0", "b0": "a0"}[runner]
    with pause_processes([] if IS_CONTROL else [cluster.get_node_pid(other_node)]):
        client.submit_source(f"(begin (job-cancel! {index}) 'cancelled)")
        time.sleep(2.4)
    check_equal("job-cancel!", "cancelled", client.read_output())
    check_equal(f"length of the log of job {index}", "10000",
                client.evaluate_source(f"(begin (sleep 2) (string-length (job-log {index})))"))
