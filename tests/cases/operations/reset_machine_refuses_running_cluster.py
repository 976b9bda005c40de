# OPS5, CAT6 (docs/operations.md#stored-data): all machines have `--join a`. Machine a is
# decommissioned while it is stopped, reset, and started with the same options. It rejoins the
# cluster that dials it. In the control, a is running during the decommission.
# case: severity=2 timeout=90
import atexit

from harness import IS_CONTROL, Cluster, check_condition, run_alate, wait_until

cluster = Cluster("a")
address, directory = cluster._get_addresses("a"), cluster._directories["a"]
cluster.start_machines("bcd")
cluster.connect_client().run_setup("(dataset-put! 'close 101)")
if not IS_CONTROL:
    cluster.stop_machines("a")
result = cluster.run_command("decommission", "a")
check_condition(result.returncode == 0, "a decommissioned machine", result.stdout)
if IS_CONTROL:
    cluster.drain_node("a0")
    cluster.stop_machines("a")
result = run_alate("cluster", "reset", "--dir", directory)
check_condition(result.returncode == 0, "a reset", result.stdout)

atexit.register(run_alate, "cluster", "stop", "--dir", directory)
result = run_alate("cluster", "start", "--nodes=1", "--name-prefix=a", "--machine=a", "--threads=2",
                   "--max-memory=512M", "--base-port", address.rpartition(":")[2],
                   "--dir", directory, "--join", address)


def can_read_dataset() -> bool:
    return run_alate("eval", "--connect", address, "(dataset-ref 'close)").stdout.strip() == "101"


check_condition(wait_until(can_read_dataset, 20), "a has rejoined", result.stdout)
