# JOB5: a drain that restarts an idempotent job ends the processes of its previous run, also if that
# run's result waits for disk space. The drain may instead wait for the job.
# In the control, the drain comes while the thunk still runs.
# case: timeout=90 severity=3
import shutil

from harness import IS_CONTROL, Cluster, check_equal
from tmpfs_disk import mount_tmpfs

FREE_BYTE_COUNT = 60 << 20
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
  (define (run-job name)
    (define is-first-run (= 1 (cdr (assq 'run-count (job-status name)))))
    (when (or (eq? (current-node) 'b0) (not is-first-run))
      (spawn 'a0 (lambda () (group-join! 'workers) (sleep 600)))
      (when is-first-run (sleep {600 if IS_CONTROL else 0}))
      (iota 9000)))
  (define job
    (let submit-job ((name 0))
      (job-submit name (idempotent (lambda () (run-job name))))
      (if (eq? 'b0 (cdr (assq 'node (job-status name)))) name (submit-job (+ name 1)))))
  (sleep 2)""")
cluster.run_command("drain", "b0", "--timeout=5")
for path in filler_paths:
    path.unlink()
check_equal("(result-length worker-count)", "(9000 1)", client.evaluate_source(
    "(begin (sleep 8) (list (length (job-result job 20)) (length (group-members 'workers))))"))
