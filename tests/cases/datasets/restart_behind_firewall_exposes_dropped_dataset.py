# A client does not read a dataset over 2 s after its drop, also if the quorum was stopped, and has
# restarted behind a firewall that resets connections. The drop may raise instead, and then works
# once the firewall is gone. The control's firewall drops the packets, and its quorum resumes.
# case: timeout=120 severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, wait_until

cluster = Cluster("abc", has_namespaces=True)
reader = cluster.connect_client()
reader.run_setup("(dataset-put! 'prices 5) (dataset-ref 'prices)")
cluster.stop_machines("bc")
time.sleep(6)
with cluster.partition_hosts("ax", "bcy", rejects_packets=not IS_CONTROL):
    del cluster._groups["a"]
    cluster.start_machines("bc")
    if IS_CONTROL:
        cluster.resume_catalog("a")
    writer = cluster.connect_client(host="y")
    DROP = "(capture-error (dataset-drop! 'prices) 'dropped)"
    is_dropped = wait_until(lambda: writer.evaluate_source(DROP) == "dropped", 10)
    time.sleep(15)
    output = reader.evaluate_source("(capture-error (dataset-ref 'prices))")
if not is_dropped and not IS_CONTROL:
    check_equal("the drop without the firewall has returned", True,
                wait_until(lambda: writer.evaluate_source(DROP) == "dropped", 30))
    time.sleep(2)
    output = reader.evaluate_source("(capture-error (dataset-ref 'prices))")
check_condition(output.startswith("(error"), "an error after the drop", output)
