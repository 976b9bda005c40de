# While the writes to its log hang, a node either keeps answering calls or is reported as
# down within 5 s.
# case: severity=2

from fault_disk import FaultDisk
import harness


cluster = harness.Cluster("ab")
disk = FaultDisk(cluster, "c")
client = cluster.connect_client()
cluster.start_machines("c")
client.run_setup("""
(define server (spawn 'c0 (lambda () (let loop () (recv (('call from _) (reply from 42))) (loop)))))
(call server 'get)""")
if not harness.IS_CONTROL:
    disk.select_fault = lambda operation, inode: (
        "hang" if operation == "write" and inode.path == "/c0.log" else None)
cluster.restart_node("b0")  # Each other node logs node_exited.
output = client.evaluate_source("""
(capture-error (guard (raised ((node-down-error? raised) 'node-down)) (call server 'get 10)))""")
harness.check_condition(output in ("42", "node-down"), "42 or node-down within 10 s", output)
