# After a start at which the disk had a read error, the next start on the intact disk resumes the
# catalog. The control has no read error.
# case: timeout=120 severity=2
import contextlib
import subprocess
import time

from fault_disk import FaultDisk
from harness import IS_CONTROL, Cluster, check_equal, wait_until

PUT_SOURCE = "(capture-error (dataset-put! 'second 2) (dataset-ref 'first))"

cluster = Cluster("")
disk = FaultDisk(cluster, "a")
cluster.start_machines("ab")
cluster.connect_client().run_setup("(dataset-put! 'first 1)")
cluster.stop_machines("a")

disk.select_fault = lambda operation, inode: (
    "error" if operation == "read" and inode.path.endswith("/db") and not IS_CONTROL else None)
with contextlib.suppress(subprocess.CalledProcessError, RuntimeError):
    cluster.start_machines("a")
time.sleep(2)
cluster.stop_machines("a")
disk.clear_faults()

cluster.start_machines("a")
client = cluster.connect_client()
wait_until(lambda: client.evaluate_source(PUT_SOURCE) == "1", 15)
check_equal("the value of first, after a put", "1", client.evaluate_source(PUT_SOURCE))
