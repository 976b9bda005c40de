# DATA3 (docs/storage.md#two-machines): with two machines, a dataset that a client has read survives
# the loss of the voter's disk. A put raises `unknown` while the learner's disk hangs, but its value
# is visible, and a recovery on the learner lacks it. In the control, the disk does not hang.
# case: timeout=90 severity=1
from fault_disk import FaultDisk
from harness import IS_CONTROL, Cluster, check_equal, run_alate

READ_SOURCE = "(guard (raised (#t 'unavailable)) (dataset-ref 'rate))"
cluster = Cluster("a")
disk = FaultDisk(cluster, "b")
cluster.start_machines("b")
client = cluster.connect_client()
client.run_setup("(dataset-put! 'first 0)")
if not IS_CONTROL:
    disk.select_fault = lambda operation, inode: "hang" if operation == "sync" else None
client.run_setup("(capture-error (dataset-put! 'rate 1))")
value = client.evaluate_source(READ_SOURCE)
cluster.kill_machines("a")
disk.cut_power()
disk.clear_faults()

run_alate("cluster", "recover", "--dir", disk.path)
cluster.start_machines("b")
if value == "1":
    check_equal("the value that was read", value, cluster.connect_client().evaluate_source(
        f"(begin (sleep 3) {READ_SOURCE})"))
