# `cluster status` does not count a voter as up whose disk has accepted no write for 35 s,
# because the loss of any other voter would then end the quorum.
# case: timeout=80 severity=2

from fault_disk import FaultDisk
import harness


cluster = harness.Cluster("ab")
disk = FaultDisk(cluster, "c")
client = cluster.connect_client()
cluster.start_machines("c")
if not harness.IS_CONTROL:
    disk.select_fault = lambda operation, inode: "hang" if operation in ("write", "sync") else None
client.run_setup("(dataset-put! 'rate 42)")


def get_catalog_summary():
    output = harness.run_alate("cluster", "status", f"--dir={cluster._directories['a']}").stdout
    return next(line for line in output.splitlines() if line.startswith("Catalog:"))


def is_summary_correct():
    return ("3 of 3 voters up" in get_catalog_summary()) == harness.IS_CONTROL


harness.check_condition(harness.wait_until(is_summary_correct, 35),
                        "a count of only the voters that can commit", get_catalog_summary())
