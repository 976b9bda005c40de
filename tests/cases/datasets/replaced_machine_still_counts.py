# After a lost machine of three has been replaced by one with another label, puts work
# while one machine is drained and stopped, as they did before.
# case: timeout=120 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
cluster.kill_machines("c")
time.sleep(1)
cluster.start_machines("c" if IS_CONTROL else "d", is_empty=True)
time.sleep(5 if IS_CONTROL else 66)
cluster.drain_node("b0")
cluster.stop_machines("b")
check_equal("result of a put", "stored", cluster.connect_client().evaluate_source(
    "(capture-error (dataset-put! 'prices (iota 10000)) 'stored)"))
