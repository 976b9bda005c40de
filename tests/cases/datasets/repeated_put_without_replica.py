# A put of an equal value that has returned survives a restart, even if the replica
# of the earlier put was corrupt while a holder still had the value in memory.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

PUT_SOURCE = "(capture-error (dataset-put! 'prices (make-f64vector 10000 2.0)) 'stored)"

cluster = Cluster("a", has_namespaces=True)
client = cluster.connect_client()
check_equal("first put", "stored", client.evaluate_source(PUT_SOURCE))
if not IS_CONTROL:
    [replica_path] = cluster._directories["a"].glob("data/**/replicas/*")
    content = bytearray(replica_path.read_bytes())
    content[1000] ^= 1
    replica_path.write_bytes(content)
if client.evaluate_source(PUT_SOURCE) == "stored":
    cluster.stop_machines("a")
    cluster.start_machines("a")
    check_equal("mean after the second put and a restart", "2.0",
                cluster.connect_client().evaluate_source(
                    "(capture-error (mean (dataset-ref 'prices)))"))
