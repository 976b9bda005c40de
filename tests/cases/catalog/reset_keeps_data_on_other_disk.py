# `cluster reset` deletes the stored data if DIR/data is a symbolic link or a mount point. It keeps
# the link, and the entries that do not belong to the store.
# case: severity=3
import os

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, run_alate

cluster = Cluster("ab")
cluster.connect_client().run_setup("(dataset-put! 'prices (iota 5000))")
cluster.stop_machines("ba")

link_path = cluster._directories["a"] / "data"
disk_path = TEMPORARY_DIRECTORY / "disk"
if not IS_CONTROL:
    link_path.symlink_to(link_path.rename(disk_path))
    (disk_path / "lost+found").mkdir()
result = run_alate("cluster", "reset", "--dir", cluster._directories["a"])
check_equal(f"exit status with a symbolic link ({result.stdout})", 0, result.returncode)
if not IS_CONTROL:
    check_equal("remaining entries, and whether the link exists", (["lost+found"], True),
                (os.listdir(disk_path), link_path.is_symlink()))

mount_path = cluster._directories["b"] / "data"
mount_prefix = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-ec",
                'mount --bind "$0" "$0"; exec "$@"', str(mount_path)]
result = run_alate("cluster", "reset", "--dir", cluster._directories["b"],
                   prefix=[] if IS_CONTROL else mount_prefix)
check_equal(f"exit status with a mount point ({result.stdout})", 0, result.returncode)

cluster.start_machines("ab")
check_equal("datasets after the reset", "()",
            cluster.connect_client().evaluate_source("(datasets)"))
