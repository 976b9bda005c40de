# CLIENT9 (docs/guarantees.md): if "a server crashes that ran a process of the client from a plain
# `spawn` or a migration" during the client's sleep, its next wait in `recv` raises node-down. In
# the sleep a drain moves the client's worker to another server, which crashes 5 s later. In the
# control the drain precedes the sleep.
# case: severity=2 timeout=70
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster("abc", has_namespaces=True)
client, observer = cluster.connect_client(host="y"), cluster.connect_client("bob")
client.submit_source("""
  (let ((parent (self)))
    (spawn 'a0 (lambda () (group-join! 'workers) (sleep 1000) (send parent 'priced)))
    (capture-error (recv)))""")
time.sleep(1)
if IS_CONTROL:
    cluster.drain_node("a0")
    time.sleep(1)
with cluster.partition_hosts("y", "abc"), pause_processes([client.process.pid]):
    time.sleep(5)
    cluster.drain_node("a0")
    node = observer.evaluate_source(
        "(cdr (assq 'node (process-info (car (group-members 'workers)))))")
    time.sleep(5)
    cluster.kill_machines(node[0])
    time.sleep(6)
output = client.read_output(timeout=20)
check_condition("down" in output, "a node-down error", output)
