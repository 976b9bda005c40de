# A client does not read a dataset over 2 s after its drop, also if a firewall that resets
# connections separates it from the quorum. The control's firewall drops the packets instead.
# case: timeout=90 severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, wait_until

DROP_SOURCE = "(capture-error (dataset-drop! 'prices) 'dropped)"

cluster = Cluster("abc", has_namespaces=True)
reader = cluster.connect_client()
reader.run_setup("(dataset-put! 'prices 5 '(a0 b0)) (dataset-ref 'prices) (sleep 1)")
with cluster.partition_hosts("ax", "bcy", rejects_packets=not IS_CONTROL):
    time.sleep(6)
    writer = cluster.connect_client(host="y")
    check_equal("the drop has returned", True,
                wait_until(lambda: writer.evaluate_source(DROP_SOURCE) == "dropped", 30))
    time.sleep(5)
    output = reader.evaluate_source("(capture-error (dataset-ref 'prices))")
check_condition(output.startswith("(error"), "an error 5 s after the drop", output)
