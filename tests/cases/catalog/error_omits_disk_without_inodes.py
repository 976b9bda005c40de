# If the catalog cannot start because other files have used every inode of its disk, the error of a
# put names that disk as full. The control's disk has no free block instead.
# case: timeout=90 severity=3
import contextlib
import itertools
import signal
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_equal, send_signal, wait_until
from tmpfs_disk import mount_tmpfs

cluster = Cluster("a", has_namespaces=True)
cluster.stop_machines("a")
disk_path = mount_tmpfs(cluster, "a", "size=400m,nr_inodes=500")
cluster.start_machines("a")
client = cluster.connect_client()
router_pid = cluster.get_pids("a")[-1]
filler_indexes = itertools.count()


def put_without_catalog() -> str:
    """Fills the disk each time, because a restart of etcd frees its temporary files."""
    with contextlib.suppress(OSError):
        for index in filler_indexes:
            (disk_path / f"filler{index}").write_bytes(bytes(4_000_000 * IS_CONTROL))
    send_signal([int(child) for thread in Path(f"/proc/{router_pid}/task").iterdir()
                 for child in (thread / "children").read_text().split()], signal.SIGKILL)
    return client.evaluate_source("(capture-error (dataset-put! (random-real) 1))")


check_equal("an error names the full disk", True,
            wait_until(lambda: "the disk of machine a is full" in put_without_catalog(), 45))
