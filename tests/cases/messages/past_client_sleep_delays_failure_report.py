# A client that has woken and has used the cluster since reports a new failure within 5 s.
# Its 30 s wait for the network does not cover a later outage. The control does not sleep.
# case: timeout=90 severity=3
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

MAX_SECONDS = 7  # The 5 s of docs/guarantees.md, and 2 s for a loaded host.
cluster = Cluster("a", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(define total (run-on-node 'a0 (lambda () (box 0))))")
with pause_processes([] if IS_CONTROL else [client.process.pid]):
    time.sleep(7)
client.run_setup("(unbox total) (sleep 8) (dataset-put! 'prices (unbox total))")
with cluster.partition_hosts("x", "a"):
    cluster.kill_machines("a")
    seconds = float(client.evaluate_source("""
      (let ((start (current-second)))
        (capture-error (unbox total))
        (- (current-second) start))""", timeout=45))
check_condition(seconds <= MAX_SECONDS, f"an error within {MAX_SECONDS} s", seconds)
