# With two machines the catalog works without a drained machine, also if that machine has two
# stores.
# case: severity=2
import atexit

from harness import (ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, NodeGroup, check_condition,
                     check_equal)

cluster = Cluster("ab", has_namespaces=True)
address, prefix = cluster._hosts["a"]
second_store = NodeGroup([*prefix, ALATE], TEMPORARY_DIRECTORY / "second")
atexit.register(second_store.close)
if not IS_CONTROL:
    second_store.start_nodes(1, cluster._ports["b"] + 1, "--name-prefix=second", "--machine=a",
                             f"--listen-host={address}", "--threads=2", "--max-memory=512M",
                             "--join", cluster._get_addresses("ab"))
result = cluster.run_command("drain", "a0", *([] if IS_CONTROL else ["second0"]))
check_condition(result.returncode == 0, "machine a is drained", result.stdout)
second_store.close()
cluster.stop_machines("a")
check_equal("put on machine b", "stored", cluster.connect_client().evaluate_source(
    "(capture-error (dataset-put! 'rate 0.031) 'stored)"))
