# With two machines, puts work after the drained learner is powered off, also if its router was
# replaced before the last `alate drain`. The control keeps the router.
# case: timeout=90 severity=2
import signal
import time

from harness import IS_CONTROL, Cluster, check_equal, send_signal

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(dataset-put! 'first 0)")
cluster.drain_node("b0")
if not IS_CONTROL:
    send_signal(cluster.get_pids("b")[-1:], signal.SIGKILL)
time.sleep(6)
cluster.drain_node("b0")
with cluster.partition_hosts("b", "axy"):
    cluster.kill_machines("b")
    time.sleep(7)
    check_equal("result of the put", "stored",
                client.evaluate_source("(capture-error (dataset-put! 'second 1) 'stored)"))
