# A job that `alate kill --job` stops is `cancelled`. It does not see its tasks die first, and so
# does not end as `failed`, or as `done` with the value of its error handler.
# The control uses job-cancel!.
# case: timeout=90 severity=3
from harness import IS_CONTROL, Cluster, check_equal

JOB_COUNT = 25
cluster = Cluster("abc")
client = cluster.connect_client()
for index in range(JOB_COUNT):
    client.run_setup(f"""
      (job-submit {index} (lambda ()
                            (guard (raised (#t 0))
                              (parallel-sum (lambda (scenario) (sleep 999) scenario) (iota 6)))))
      (sleep 0.3)""")
    if IS_CONTROL:
        client.run_setup(f"(job-cancel! {index})")
    else:
        check_equal("exit status of kill", 0,
                    cluster.run_command("kill", "--job", index).returncode)
check_equal("jobs that are not cancelled", "()", client.evaluate_source(f"""
  (filter-map (lambda (index)
                (let ((state (cdr (assq 'state (job-status index)))))
                  (and (not (eq? state 'cancelled))
                       (list index state (capture-error (job-result index 1))))))
              (iota {JOB_COUNT}))"""))
