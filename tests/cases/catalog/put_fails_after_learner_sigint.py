# With two machines, puts work after the operator has stopped the learner's nodes with SIGINT and
# powered it off. The control stops them with `cluster stop`, which is documented as equivalent.
# case: timeout=90 severity=2
import signal
import time

from harness import IS_CONTROL, Cluster, check_equal, send_signal

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(dataset-put! 'first 0)")
if IS_CONTROL:
    cluster.stop_machines("b")
else:
    send_signal([cluster.get_node_pid("b0")], signal.SIGINT)
time.sleep(6)
with cluster.partition_hosts("b", "axy"):
    time.sleep(7)
    check_equal("result of the put", "stored",
                client.evaluate_source("(capture-error (dataset-put! 'second 1) 'stored)"))
