# A server that restarts while it is cut off from the catalog may refuse a read, but it does not
# give a dropped value to a client that has just connected.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
owner = cluster.connect_client()
owner.run_setup("(dataset-put! 'rate 0.031 '(a0 c0)) (sleep 2)")
cluster.stop_machines("c")
owner.run_setup("(dataset-drop! 'rate)")
with cluster.partition_hosts("" if IS_CONTROL else "cy", "abx"):
    cluster.start_machines("c")
    time.sleep(5)
    check_equal("(dataset-ref 'rate) after the drop", "raised",
                cluster.connect_client(host="y").evaluate_source(
                    "(guard (raised (#t 'raised)) (dataset-ref 'rate))"))
