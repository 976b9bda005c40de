# With two machines and a full disk on the learner, a job's log must not block the voter's drain.
# The control leaves the learner's space free.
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
    while not IS_CONTROL and shutil.disk_usage(mounted_directory).free > FREE_BYTE_COUNT:
        filler.write(bytes(1 << 20))
cluster.connect_client().run_setup("""
  (job-submit 'report (lambda () (for-each (lambda (n) (format #t "line ~a~%" n)) (iota 3000)) 1))
  (job-result 'report 20)""")
result = cluster.run_command("drain", "a0", "--timeout=15")
check_condition(result.returncode == 0, "a0 is drained", result.stdout)
