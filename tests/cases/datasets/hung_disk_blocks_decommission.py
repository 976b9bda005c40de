# `alate decommission` of a machine whose reads of replicas hang ends, because every
# file has two other replicas.
# case: timeout=130 severity=2
import time

from fault_disk import FaultDisk
import harness

cluster = harness.Cluster("abd")
disk = FaultDisk(cluster, "c")
cluster.start_machines("c")
cluster.connect_client().run_setup(
    "(for-each (lambda (index) (dataset-put! index (make-vector 3000 index))) (iota 150))")
time.sleep(1)
if not harness.IS_CONTROL:
    disk.select_fault = lambda operation, inode: (
        "hang" if operation == "read" and "/replicas/" in inode.path else None)
result = cluster.run_command("decommission", "c", "--timeout=100")
harness.check_condition(result.returncode == 0, "c is decommissioned", result.stdout)
