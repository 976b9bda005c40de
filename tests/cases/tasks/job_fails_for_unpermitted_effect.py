# A task that waits for the permit of its first effect, because its job has no quorum, is rerun if
# its node fails.
# case: severity=2 timeout=120
import time

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal

cluster = Cluster("abc", 2)
client = cluster.connect_client()
start_path = TEMPORARY_DIRECTORY / "start"
client.run_setup(f"""
  (define (write-report index)
    (call-with-output-file (format "{TEMPORARY_DIRECTORY}/report~a" index) (lambda (port) 1)))
  (job-submit 'reports
              (lambda ()
                (do () ((file-exists? "{start_path}")) (sleep 0.1))
                (parallel-sum write-report (iota 200))))""")
job_node = client.evaluate_source("(cdr (assq 'node (job-status 'reports)))")
other_machines = "abc".replace(job_node[0], "")
cluster.kill_machines(other_machines)
time.sleep(6)
start_path.touch()
time.sleep(2)
if not IS_CONTROL:
    cluster.kill_node(job_node[0] + str(1 - int(job_node[1])))
time.sleep(1)
check_equal("the effects so far", [], list(TEMPORARY_DIRECTORY.glob("report*")))
cluster.start_machines(other_machines)
check_equal("the job's result", "200",
            cluster.connect_client().evaluate_source("(capture-error (job-result 'reports))", 60))
