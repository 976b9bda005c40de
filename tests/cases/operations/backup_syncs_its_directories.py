# OPS11 (docs/operations.md#backup): a backup that has succeeded survives a power loss on its disk,
# also if it has created the ancestors of its directory. In the control, names need no sync.
# case: severity=1
from fault_disk import FuseDisk
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, check_equal

source, target = Cluster("a"), Cluster("b")
source.connect_client().run_setup("(dataset-put! 'prices (iota 3000))")
disk = FuseDisk(TEMPORARY_DIRECTORY / "disk")
directory = disk.path / "backups/2027/january"
result = source.run_command("backup", directory)
check_condition(result.returncode == 0, "a backup", result.stdout.strip())
disk.mount_root(disk.copy_durable_state(keeps_unsynced_names=IS_CONTROL))

result = target.run_command("restore", directory)
check_condition(result.returncode == 0, "a restore", result.stdout.strip())
check_equal("length of the dataset", "3000",
            target.connect_client().evaluate_source("(with-dataset 'prices length)"))
