# OPS6: a backup by the manual's steps has every confirmed put, also if the machine's disk is full.
# The status may instead report under-replicated files, or the drain may fail.
# The control leaves the disk's space free.
# case: timeout=90 severity=1
import contextlib
import shutil
import time

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, run_alate, wait_until
from tmpfs_disk import mount_tmpfs

PUT_COUNT = 200
cluster = Cluster("abc", has_namespaces=True)
cluster.stop_machines("c")
mounted_directory = mount_tmpfs(cluster, "c", "size=400m", has_data=True)
cluster.start_machines("c")
client = cluster.connect_client()
client.run_setup("(dataset-put! 'first 1) (sleep 1)")
with (mounted_directory / "filler").open("ab", 0) as filler, contextlib.suppress(OSError):
    while not IS_CONTROL:
        filler.write(bytes(1 << 16))
client.run_setup(f"""
  (for-each (lambda (index) (dataset-put! (list 'rates index) (iota 300 index)))
            (iota {PUT_COUNT}))""")
time.sleep(3)


def is_replicated() -> bool:
    storage = cluster._groups["c"].get_status()["storage"]
    return storage is not None and storage["under_replicated_files"] == 0


if (not wait_until(is_replicated, 5)
        or cluster.run_command("drain", "c0", "--timeout=20").returncode):
    raise SystemExit(1 if IS_CONTROL else 0)
cluster.stop_machines("c")
shutil.copytree(mounted_directory / "data", TEMPORARY_DIRECTORY / "backup")

cluster.stop_machines("ab")
directory = cluster._directories["a"]
shutil.rmtree(directory / "data")
shutil.copytree(TEMPORARY_DIRECTORY / "backup", directory / "data")
check_equal("exit status of cluster recover", 0,
            run_alate("cluster", "recover", "--dir", directory).returncode)
cluster.start_machines("a")
check_equal("the number of restored datasets", str(PUT_COUNT),
            cluster.connect_client().evaluate_source(
                "(begin (sleep 3) (length (datasets '(rates))))"))
