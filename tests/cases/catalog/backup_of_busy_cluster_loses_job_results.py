# The backup of one of three machines, made by docs/operations.md while jobs are ending, restores
# every job that was submitted before it began: either with its result, or to be run again.
# In the control the jobs end after the machine has stopped.
# case: timeout=150 severity=1
import shutil
import time

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, run_alate, wait_until

JOB_COUNT = 60
cluster = Cluster("abc", has_namespaces=True)
first_end_time = time.time() + 8
cluster.connect_client().run_setup(f"""
  (define (wait-until-time end-time) (sleep (max 0 (- end-time (current-second)))))
  (define start-time (+ (current-second) {first_end_time - time.time() + 5 * IS_CONTROL}))
  (do ((index 0 (+ index 1))) ((= index {JOB_COUNT}))
    (job-submit index (lambda () (wait-until-time (+ start-time (* index 0.05))) (iota 3000))))""")


def is_fully_replicated() -> bool:
    storage = cluster._groups["c"].get_status()["storage"]
    return storage is not None and storage["under_replicated_files"] == 0


check_equal("no file is under-replicated", True, wait_until(is_fully_replicated, 5))
time.sleep(max(0, first_end_time - time.time()))
cluster.drain_node("c0")
cluster.stop_machines("c")
backup_path = shutil.copytree(cluster._directories["c"] / "data", TEMPORARY_DIRECTORY / "backup")

cluster.stop_machines("ab")
for machine in "abc":
    run_alate("cluster", "reset", "--dir", cluster._directories[machine])
shutil.copytree(backup_path, cluster._directories["c"] / "data")
result = run_alate("cluster", "recover", "--dir", cluster._directories["c"])
check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
cluster.start_machines("cab")
check_equal("jobs without a result", "()", cluster.connect_client().evaluate_source(f"""
  (filter-map (lambda (index)
                (let ((result (capture-error (job-result index 30))))
                  (and (captured-error? result)
                       (list index (assq 'state (job-status index)) result))))
              (iota {JOB_COUNT}))""", 100))
