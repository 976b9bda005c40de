# A client does not read a dataset over 2 s after its drop, also if the quorum was stopped, and has
# restarted behind a firewall that resets connections. The drop may raise instead.
# The control's firewall drops the packets.
# case: timeout=90 severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition, wait_until

cluster = Cluster("abc", has_namespaces=True)
reader = cluster.connect_client()
reader.run_setup("(dataset-put! 'prices 5) (dataset-ref 'prices)")
cluster.stop_machines("bc")
time.sleep(6)
with cluster.partition_hosts("ax", "bcy", rejects_packets=not IS_CONTROL):
    del cluster._groups["a"]
    cluster.start_machines("bc")
    writer = cluster.connect_client(host="y")
    DROP = "(capture-error (dataset-drop! 'prices) 'dropped)"
    is_dropped = wait_until(lambda: writer.evaluate_source(DROP) == "dropped", 10)
    time.sleep(15)
    output = reader.evaluate_source("(capture-error (dataset-ref 'prices))")
check_condition(not is_dropped or output.startswith("(error"), "an error 15 s after the drop",
                output)
