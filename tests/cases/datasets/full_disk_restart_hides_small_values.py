# A value that was put while the disk had only the catalog's reserve left stays readable
# when the disk has filled up completely and the machine restarts.
# case: timeout=90 severity=2
import contextlib
import shutil
import time

from harness import IS_CONTROL, Cluster, check_equal
from tmpfs_disk import mount_tmpfs

# The reserve of a 320 MiB disk is 80 MiB.
RESERVE_ONLY_BYTES = 70 << 20

cluster = Cluster("a", has_namespaces=True)
cluster.stop_machines("a")
mounted_directory = mount_tmpfs(cluster, "a", "size=320m")


def fill_disk(free_bytes: int) -> None:
    with contextlib.suppress(OSError), (mounted_directory / "filler").open("ab", 0) as filler:
        while shutil.disk_usage(mounted_directory).free > free_bytes:
            filler.write(bytes(1 << 20))


cluster.start_machines("a")
client = cluster.connect_client()
if not IS_CONTROL:
    fill_disk(RESERVE_ONLY_BYTES)
client.run_setup("(dataset-put! 'rate 0.031)")
time.sleep(2)
fill_disk(0)
client.run_setup("""
  (do ((index 0 (+ index 1)))
      ((captured-error? (capture-error (dataset-put! index (make-f64vector 200 1.0))))))""")
cluster.stop_machines("a")
fill_disk(0)
cluster.start_machines("a")
time.sleep(5)
check_equal("(dataset-ref 'rate)", "0.031",
            cluster.connect_client().evaluate_source("(capture-error (dataset-ref 'rate))"))
