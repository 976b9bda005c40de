# OPS12 (docs/operations.md#backup): a backup is killed between the rename of its last file and the
# sync of `files`. Its rerun reuses that file, and can be restored after a power loss that keeps
# only what was synced. The control does not kill the backup.
# case: severity=1 timeout=60
import subprocess
import threading

from fault_disk import FuseDisk
from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, check_equal

cluster = Cluster("a")
client = cluster.connect_client()
disk = FuseDisk(TEMPORARY_DIRECTORY / "volume")
backup_directory = disk.path / "backup"


def run_backup() -> None:
    result = cluster.run_command("backup", backup_directory)
    check_condition(result.returncode == 0, "a backup", result.stdout)


client.run_setup("(dataset-put! 'monday (iota 3000))")
run_backup()
client.run_setup("(dataset-put! 'tuesday (iota 4000))")
if not IS_CONTROL:
    is_renaming = threading.Event()

    def delay_rename(operation, _inode):
        if operation != "rename":
            return None
        is_renaming.set()
        return "hang"

    disk.select_fault = delay_rename
    backup = subprocess.Popen([ALATE, "backup", backup_directory, "--connect",
                               cluster._get_addresses("a")])
    check_condition(is_renaming.wait(20), "a rename", "none")
    backup.kill()
    disk.clear_faults()
    backup.wait()
run_backup()
disk.mount_root(disk.copy_durable_state(keeps_unsynced_names=False))

cluster.stop_machines("a")
cluster.start_machines("b")
result = cluster.run_command("restore", backup_directory)
check_condition(result.returncode == 0, "a restore", result.stdout)
check_equal("the restored names", "(monday tuesday)",
            cluster.connect_client().evaluate_source("(datasets)"))
