# `group-members` raises while a sleeping client with a member is unreachable. The only machine
# loses power after the join. The control first syncs its files.
# case: timeout=90 severity=1
from fault_disk import FaultDisk
from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("")
disk = FaultDisk(cluster, "a")
cluster.start_machines("a")
subscriber = cluster.connect_client()
subscriber.run_setup("(group-join! 'subscribers) (sleep 2)")
with pause_processes([subscriber.process.pid]):
    if IS_CONTROL:
        with disk.lock:
            for inode in disk.inodes.values():
                inode.sync_content()
    disk.cut_power()
    cluster.start_machines("a")
    check_equal("the lookup", "node-down", cluster.connect_client(user="bob").evaluate_source(
        "(guard (error ((node-down-error? error) 'node-down)) (group-members 'subscribers))"))
