# `alate drain` exits with 0 for a node that can be switched off, also with a failed disk.
# That machine is neither the leader nor a voter of the catalog by then.
# case: severity=3
import time

from fault_disk import FaultDisk
import harness

WRITE_OPERATIONS = ("write", "sync", "create", "remove", "rename", "mknod", "mkdir", "setattr")

cluster = harness.Cluster("ab")
disk = FaultDisk(cluster, "c")
cluster.start_machines("c")
if not harness.IS_CONTROL:
    disk.select_fault = lambda operation, inode: "error" if operation in WRITE_OPERATIONS else None
cluster.connect_client().run_setup("(dataset-put! 'prices (iota 9000))")
time.sleep(4)
result = cluster.run_command("drain", "c0", "--timeout=35")
harness.check_condition(result.returncode == 0, "c0 is drained", result.stdout)
