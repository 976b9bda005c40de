# A put survives a power loss of an only voter that got its catalog as a snapshot, on a file
# system where, as POSIX allows, a rename is durable only once its directory has been synced.
# case: timeout=150 severity=1

import stat

from fault_disk import FaultDisk
import harness


def sync_name_with_file(operation, inode):
    """Makes the first sync of a file also sync its name, as ext4 does."""
    if operation == "sync" and stat.S_ISREG(inode.mode) and not inode.synced_content:
        for directory in disk.inodes.values():
            if stat.S_ISDIR(directory.mode):
                directory.synced_content.update(
                    {name: child for name, child in directory.content.items() if child is inode})


cluster = harness.Cluster("")
FaultDisk(cluster, "a")
disk = FaultDisk(cluster, "b")
disk.select_fault = sync_name_with_file
cluster.start_machines("a")
client = cluster.connect_client()
# etcd sends a snapshot once it has compacted its log, after 5,000 entries.
client.run_setup("(for-each (lambda (index) (dataset-put! index index)) (iota 5200))", 90)
cluster.start_machines("b")
cluster.drain_node("a0")
client.run_setup("(dataset-put! '(rate) 42)")
cluster.kill_machines("a")
disk.cut_power(keeps_unsynced_names=harness.IS_CONTROL)

cluster.start_machines("ba")
client = cluster.connect_client()
LIST_SOURCE = "(capture-error (datasets '(rate)))"
harness.wait_until(lambda: "error" not in client.evaluate_source(LIST_SOURCE), 20)
harness.check_equal("names", "((rate))", client.evaluate_source(LIST_SOURCE))
