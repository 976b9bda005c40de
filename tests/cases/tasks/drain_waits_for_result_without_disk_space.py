# The drain of a learner ends although a job's result waits for space on its disk. The voter has the
# result after the learner has stopped.
# The control's result is small, so it needs no space.
# case: timeout=90 severity=3
import shutil

from harness import IS_CONTROL, Cluster, check_condition, check_equal
from tmpfs_disk import mount_tmpfs

FREE_BYTE_COUNT = 60 << 20
RESULT_LENGTH = 9 if IS_CONTROL else 9000
cluster = Cluster("ab", has_namespaces=True)
cluster.stop_machines("b")
mounted_directory = mount_tmpfs(cluster, "b", "size=400m", has_data=True)
cluster.start_machines("b")
with (mounted_directory / "filler").open("ab", 0) as filler:
    while shutil.disk_usage(mounted_directory).free > FREE_BYTE_COUNT:
        filler.write(bytes(1 << 20))
client = cluster.connect_client()
client.run_setup(f"""
  (define job
    (let submit-job ((name 0))
      (job-submit name (lambda () (iota {RESULT_LENGTH})))
      (if (eq? 'b0 (cdr (assq 'node (job-status name)))) name (submit-job (+ name 1)))))
  (sleep 2)""")
result = cluster.run_command("drain", "b0", "--timeout=15")
check_condition(result.returncode == 0, "b0 is drained", result.stdout)
cluster.stop_machines("b")
check_equal("the length of the result", str(RESULT_LENGTH), client.evaluate_source(
    "(length (job-result job 20))"))
