# With two machines and a full disk on the learner, a small put succeeds or promptly raises a limit
# error. The control leaves the disk's space free.
# case: timeout=90 severity=2
import shutil
import time

from harness import IS_CONTROL, Cluster, check_condition
from tmpfs_disk import mount_tmpfs

FREE_BYTE_COUNT = 10 << 20
cluster = Cluster("ab", has_namespaces=True)
cluster.stop_machines("b")
mounted_directory = mount_tmpfs(cluster, "b", "size=400m", has_data=True)
cluster.start_machines("b")
client = cluster.connect_client()
client.run_setup("(dataset-put! 'first 1)")
with (mounted_directory / "filler").open("ab", 0) as filler:
    while not IS_CONTROL and shutil.disk_usage(mounted_directory).free > FREE_BYTE_COUNT:
        filler.write(bytes(1 << 20))
start_time = time.monotonic()
output = client.evaluate_source("""
(capture-error (guard (raised ((limit-error? raised) 'full)) (dataset-put! 'second 2) 'stored))""")
seconds = time.monotonic() - start_time
check_condition(output in ("stored", "full") and seconds < 10,
                "a stored value or a limit error within 10 s", f"{output} after {seconds:.1f} s")
