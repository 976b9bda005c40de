# A drain never discards the only copy of a result that waits for space on two of three disks.
# It fails, and names the job. Once there is space, the result is stored and the drain ends.
# The control's result is small, so it needs no space.
# case: timeout=90 severity=3
import shutil

from harness import IS_CONTROL, Cluster, check_condition, check_equal
from tmpfs_disk import mount_tmpfs

FREE_BYTE_COUNT = 60 << 20
RESULT_LENGTH = 9 if IS_CONTROL else 9000
cluster = Cluster("abc", has_namespaces=True)
filler_paths = []
for machine in "bc":
    cluster.stop_machines(machine)
    mounted_directory = mount_tmpfs(cluster, machine, "size=400m", has_data=True)
    cluster.start_machines(machine)
    filler_paths.append(mounted_directory / "filler")
for path in filler_paths:
    with path.open("ab", 0) as filler:
        while shutil.disk_usage(path.parent).free > FREE_BYTE_COUNT:
            filler.write(bytes(1 << 20))
client = cluster.connect_client()
client.run_setup(f"""
  (define job
    (let submit-job ((name 0))
      (job-submit name (lambda () (iota {RESULT_LENGTH})))
      (if (eq? 'b0 (cdr (assq 'node (job-status name)))) name (submit-job (+ name 1)))))
  (sleep 2)""")
result = cluster.run_command("drain", "b0", "--timeout=15")
check_equal(f"(status, whether the job is named) for {result.stdout!r}",
            (0, False) if IS_CONTROL else (1, True),
            (result.returncode, "which is running" in result.stdout))
for path in filler_paths:
    path.unlink()
check_equal("the length of the result", str(RESULT_LENGTH), client.evaluate_source(
    "(begin (sleep 6) (length (job-result job 20)))"))
result = cluster.run_command("drain", "b0", "--timeout=15")
check_condition(result.returncode == 0, "b0 is drained once there is space", result.stdout)
