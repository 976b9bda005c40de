# A server that is cut off from the catalog may refuse a read, but 20 s after a confirmed
# drop it does not give the dropped value to a client that has just connected.
# case: timeout=90 severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
owner = cluster.connect_client()
owner.run_setup("(dataset-put! 'rate 0.031 '(a0 c0))")
with cluster.partition_hosts("" if IS_CONTROL else "cy", "abx"):
    time.sleep(8)
    owner.run_setup("(dataset-drop! 'rate)")
    time.sleep(20)
    check_equal("(dataset-ref 'rate) 20 s after the drop", "raised",
                cluster.connect_client(host="y").evaluate_source(
                    "(guard (raised (#t 'raised)) (dataset-ref 'rate))"))
