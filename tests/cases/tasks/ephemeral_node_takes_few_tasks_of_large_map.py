# case: exclusive severity=3
"""An ephemeral machine that joins during a client's map of 1,000 computing tasks runs a large part
of them. The map has over 128 tasks per executor, so they start almost at once, and cannot be
stolen. The control runs the map in a job."""

import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("a")
client = cluster.connect_client()
client.run_setup("""
  (define (run-task index)
    (if (eq? (current-node) 'a0)
        (do ((count 0 (+ count 1))) ((= count 3000) 0) (iota 10000))
        1))
  (define (run-map) (parallel-sum run-task (iota 1000)))""")
client.submit_source("(job-result (job-submit 'map run-map))" if IS_CONTROL else "(run-map)")
time.sleep(2)
cluster.start_machines("e", options=["--ephemeral"])
output = client.read_output(45)
check_condition(output.isdigit() and int(output) >= 300, "at least 300 tasks on e0", output)
