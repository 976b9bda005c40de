# P1; docs/guarantees.md: if a sender on a server exits untold, and its node cannot deliver its
# message, "its client prints that. Without a client, the node logs `message_lost`". A worker sends
# to a daemon on a paused node, and exits. Its client then ends, and the paused node is killed. The
# loss must appear in the client's output or in a log. In the control the client stays.
# case: severity=2 timeout=60
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup("(define book (spawn-daemon 'b0 (lambda () (recv)))) (process-info book)")
with pause_processes([cluster.get_node_pid("b0")]):
    client.run_setup("(run-on-node 'a0 (lambda () (send book 'trade)))")
    if not IS_CONTROL:
        client.process.stdin.close()
    time.sleep(7)
    cluster.kill_node("b0")
time.sleep(8)
client.process.stdin.close()
output = client.process.stdout.read().decode() + cluster.read_logs()
check_condition("may have been lost" in output, "a report of the loss",
                f"none, and the exit status {client.process.wait()}")
