# `alate kill` just after the crash of a machine does not let a job that is taken over store the
# value of its error handler for a cancelled child. The control has no crash.
# Promise: docs/monitoring.md#alate-kill, "It cancels matching jobs first".
# case: timeout=200 severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

JOB_COUNT = 40
ROUND_COUNT = 3

cluster = Cluster("abc", has_namespaces=True)
observer = cluster.connect_client("operator")
for first_name in range(0, ROUND_COUNT * JOB_COUNT, JOB_COUNT):
    names = f"(iota {JOB_COUNT} {first_name})"
    cluster.connect_client("alice").run_setup(f"""
      (for-each (lambda (name)
                  (job-submit name (lambda () (sleep 999) 1))
                  (job-submit (list 'parent name)
                              (lambda () (guard (raised (#t (error-object-message raised)))
                                           (job-result name)))))
                {names})
      (sleep 1)""")
    if not IS_CONTROL:
        cluster.kill_machines("b")
    result = cluster.run_command("kill", "--user", "alice")
    time.sleep(2)
    check_equal(f"the jobs that are done (exit status {result.returncode})", "()",
                observer.evaluate_source(f"""
      (filter-map (lambda (name)
                    (and (eq? 'done (cdr (assq 'state (job-status (list 'parent name)))))
                         (job-result (list 'parent name))))
                  {names})"""))
    if not IS_CONTROL:
        cluster.start_machines("b")
