# OPS11 (docs/operations.md#backup): a backup accepts the root of a new ext4 volume, which has the
# empty directory lost+found. The control omits that.
# case: severity=3 timeout=30
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition

cluster = Cluster("a")
cluster.connect_client().run_setup("(dataset-put! 'prices (iota 3000))")
backup_directory = TEMPORARY_DIRECTORY / "volume"
backup_directory.mkdir(mode=0o700)
if not IS_CONTROL:
    (backup_directory / "lost+found").mkdir(mode=0o700)
result = cluster.run_command("backup", backup_directory)
check_condition(result.returncode == 0, "a backup", result.stdout)
