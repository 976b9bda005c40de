# A client does not read a dataset over 2 s after its drop, also if the quorum that dropped it was
# stopped, and has restarted and resumed behind a partition. The control kills those machines.
# case: timeout=90 severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, wait_until

cluster = Cluster("abc", has_namespaces=True)
reader = cluster.connect_client()
reader.run_setup("(dataset-put! 'prices 5) (dataset-ref 'prices)")
(cluster.kill_machines if IS_CONTROL else cluster.stop_machines)("bc")
time.sleep(6)
with cluster.partition_hosts("ax", "bcy"):
    del cluster._groups["a"]
    cluster.start_machines("bc")
    cluster.resume_catalog("a")
    writer = cluster.connect_client(host="y")
    DROP = "(capture-error (dataset-drop! 'prices) 'dropped)"
    check_equal("the drop has returned", True,
                wait_until(lambda: writer.evaluate_source(DROP) == "dropped", 30))
    time.sleep(15)
    output = reader.evaluate_source("(capture-error (dataset-ref 'prices))")
check_condition(output.startswith("(error"), "an error 15 s after the drop", output)
