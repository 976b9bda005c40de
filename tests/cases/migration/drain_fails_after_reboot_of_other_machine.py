"""MIG7, MIG10: references of a crashed machine do not block a drain once it has restarted.

Machine c crashes while it runs tasks of jobs, and restarts after the failure timeout. Every job
has ended, and no process is left.
"""
# case: severity=2

import time

from harness import IS_CONTROL, Cluster, check_condition

OUTAGE_SECONDS = 6

cluster = Cluster("abc", node_count=2, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (run-job) (parallel-sum (lambda (index) (sleep 2) index) (iota 48)))
  (for-each (lambda (name) (job-submit name run-job)) (iota 24))
  (sleep 0.5)""")
if not IS_CONTROL:
    cluster.kill_machines("c")
    time.sleep(OUTAGE_SECONDS)
    cluster.start_machines("c")
client.run_setup("(for-each job-result (iota 24))")
result = cluster.run_command("drain", "a0", "a1", "--timeout=20")
check_condition(result.returncode == 0, "a0 and a1 are drained", result.stdout)
