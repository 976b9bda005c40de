# JOB5: a drain restarts a job without effects elsewhere, also if its result waits for disk space.
# The control's result is small, so it needs no space.
# case: timeout=60 severity=3
import shutil

from harness import IS_CONTROL, Cluster, check_condition
from tmpfs_disk import mount_tmpfs

FREE_BYTE_COUNT = 60 << 20
cluster = Cluster("ab", has_namespaces=True)
cluster.stop_machines("b")
mounted_directory = mount_tmpfs(cluster, "b", "size=400m", has_data=True)
cluster.start_machines("b")
with (mounted_directory / "filler").open("ab", 0) as filler:
    while shutil.disk_usage(mounted_directory).free > FREE_BYTE_COUNT:
        filler.write(bytes(1 << 20))
cluster.connect_client().run_setup(f"""
  (let submit-job ((name 0))
    (job-submit name (lambda () (iota {9 if IS_CONTROL else 9000})))
    (unless (eq? 'b0 (cdr (assq 'node (job-status name)))) (submit-job (+ name 1))))
  (sleep 2)""")
result = cluster.run_command("drain", "b0", "--timeout=15")
check_condition(result.returncode == 0, "b0 is drained", result.stdout)
