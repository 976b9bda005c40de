# JOB5 (docs/jobs.md): a drain waits for a job that has begun a `dataset-put!`, also if it is
# `idempotent`. This job stores its time, so a second run would fail. The control omits the mark.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup(f"""
  (job-submit 'close ({"values" if IS_CONTROL else "idempotent"}
                      (lambda () (dataset-put! 'snapshot (current-second)) (sleep 5) 'stored)))
  (sleep 1)""")
cluster.drain_node(client.evaluate_source("(cdr (assq 'node (job-status 'close)))"))
check_equal("the result", "stored", client.evaluate_source("(capture-error (job-result 'close))"))
