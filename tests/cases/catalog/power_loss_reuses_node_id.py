# A job without effects starts again after a power loss, also if its node was restarted
# shortly before the power loss and is started with `cluster restart` after it.
# case: severity=2

from fault_disk import FaultDisk
import harness


def sync_all_files():
    with disk.lock:
        for inode in disk.inodes.values():
            inode.sync_content()


def restart_node():
    """Restarts a0, or the whole machine if `cluster restart` fails."""
    cluster._groups["a"] = group
    try:
        cluster.restart_node("a0")
    except harness.subprocess.CalledProcessError:
        cluster.stop_machines("a")
        cluster.start_machines("a")


cluster = harness.Cluster("")
disk = FaultDisk(cluster, "a")
cluster.start_machines("a")
group = cluster._groups["a"]
sync_all_files()
restart_node()
cluster.connect_client().run_setup('(job-submit "answer" (lambda () (sleep 3) 42))')
if harness.IS_CONTROL:
    sync_all_files()
disk.cut_power(keeps_unsynced_names=False)
restart_node()
harness.check_equal("the job's result", "42", cluster.connect_client().evaluate_source(
    '(capture-error (job-result "answer" 30))', 40))
