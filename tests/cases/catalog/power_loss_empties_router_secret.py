# After a power loss that follows `cluster start`, `cluster restart` either fails or
# starts a server that accepts a client with the cluster's secret.
# case: severity=1

from fault_disk import FaultDisk
import harness


def sync_all_files():
    with disk.lock:
        for inode in disk.inodes.values():
            inode.sync_content()


def restart_node():
    """Restarts a0, or the whole machine if `cluster restart` fails."""
    cluster._groups["a"] = group
    try:
        cluster.restart_node("a0")
    except harness.subprocess.CalledProcessError:
        cluster.stop_machines("a")
        cluster.start_machines("a")


cluster = harness.Cluster("")
disk = FaultDisk(cluster, "a")
cluster.start_machines("a")
group = cluster._groups["a"]
if harness.IS_CONTROL:
    sync_all_files()
disk.cut_power()
restart_node()
output = cluster.run_command("eval", "(nodes)").stdout.strip()
key_size = (disk.path / "router.key").stat().st_size
harness.check_condition(output == "(a0)", "a client with the cluster's secret lists (a0)",
                        f"{output}; router.key has {key_size} bytes")
