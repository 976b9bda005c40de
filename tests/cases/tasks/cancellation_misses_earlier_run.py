# `job-cancel!` kills the tasks of a job, also those of a run whose node has crashed.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (run-task _) (group-join! 'tasks) (let loop () (sleep 0.1) (loop)))
  (define (get-status key) (cdr (assq key (job-status 'job))))
  (job-submit 'job (idempotent (lambda () (parallel-map run-task (iota 6)))))
  (let wait () (when (< (length (group-members 'tasks)) 6) (sleep 0.1) (wait)))""")
if not IS_CONTROL:
    cluster.kill_node(client.evaluate_source("(get-status 'node)"))
    client.run_setup("""
      (let wait () (unless (eqv? (capture-error (get-status 'run-count)) 2) (sleep 0.1) (wait)))
      (sleep 1)""")
client.run_setup("(job-cancel! 'job)")
time.sleep(12)
check_equal("(state task-count)", "(cancelled 0)",
            client.evaluate_source("(list (get-status 'state) (length (group-members 'tasks)))"))
