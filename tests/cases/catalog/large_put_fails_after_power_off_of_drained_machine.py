# With two machines, a large put works if one has been drained and then powered off. The control
# waits until that machine has been reported as down.
# case: timeout=120 severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(dataset-put! 'first (iota 3000))")
cluster.drain_node("b0")
time.sleep(1)
with cluster.partition_hosts("b", "ax"):
    cluster.kill_machines("b")
    time.sleep(6 if IS_CONTROL else 0)
    check_equal("the put", "stored", client.evaluate_source(
        "(capture-error (dataset-put! 'second (iota 3000)) 'stored)"))
