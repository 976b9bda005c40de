# `cluster restart` on a full disk does not leave a healthy node stopped, and a machine with two
# nodes starts there, as one with one node does. The control leaves 1 MiB free.
# case: timeout=90 severity=3
import contextlib
import shutil
import subprocess

from harness import IS_CONTROL, Cluster, check_equal
from tmpfs_disk import mount_tmpfs

cluster = Cluster("a", node_count=2, has_namespaces=True)
cluster.stop_machines("a")
mounted_directory = mount_tmpfs(cluster, "a", "size=320m")


def fill_disk() -> None:
    with contextlib.suppress(OSError), (mounted_directory / "filler").open("ab", 0) as filler:
        while shutil.disk_usage(mounted_directory).free > IS_CONTROL << 20:
            filler.write(bytes(1 << 16))


def get_error(operation) -> str | None:
    try:
        operation()
    except subprocess.CalledProcessError as error:
        return f"exit status {error.returncode}"
    return None


cluster.start_machines("a")
cluster.connect_client().run_setup("(dataset-put! 'prices (iota 5000)) (sleep 2)")
fill_disk()
get_error(lambda: cluster.restart_node("a1"))
are_nodes_up = [node["up"] for node in cluster._groups["a"].get_status()["nodes"]]
cluster.stop_machines("a")
fill_disk()
check_equal("nodes up after cluster restart, and error of cluster start", ([True, True], None),
            (are_nodes_up, get_error(lambda: cluster.start_machines("a"))))
check_equal("length of the dataset", "5000",
            cluster.connect_client().evaluate_source("(with-dataset 'prices length)"))
