# Decommissioning one of two machines loses no dataset if that machine has the only
# intact replica. The command may fail instead.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("ab", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices (make-f64vector 1000 2.0))")
if not IS_CONTROL:
    [replica_path] = cluster._directories["b"].glob("data/files/replicas/*")
    content = bytearray(replica_path.read_bytes())
    content[1000] ^= 1
    replica_path.write_bytes(content)
is_decommissioned = cluster.run_command("decommission", "a", "--timeout=20").returncode == 0
if is_decommissioned:
    cluster.drain_node("a0")
cluster.stop_machines("ab")
cluster.start_machines("b" if is_decommissioned else "ab")
check_equal("mean after a restart", "2.0", cluster.connect_client().evaluate_source(
    "(capture-error (mean (dataset-ref 'prices)))"))
