# case: timeout=420 severity=2
"""A job with a map of idempotent tasks must finish after a partition of over 5 minutes.

The tasks of the machine that is cut off are rerun. Its return must not kill the reruns.
"""

import time

from harness import IS_CONTROL, Cluster, check_equal

PARTITION_SECONDS = 240 if IS_CONTROL else 320

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup(f"""
  (define end-time (+ (current-second) {PARTITION_SECONDS + 20}))
  (define (run-task index)
    (group-join! 'workers)
    (sleep (- end-time (current-second)))
    index)
  (job-submit 'batch (lambda () (parallel-sum (idempotent run-task) (iota 300))))
  (do () ((= 300 (length (group-members 'workers)))) (sleep 0.1))""")
machine = client.evaluate_source("""
  (find (lambda (node) (not (eq? node (cdr (assq 'node (job-status 'batch))))))
        (map node-of (group-members 'workers)))""")[0]
with cluster.partition_hosts(machine, "abcx".replace(machine, "")):
    time.sleep(PARTITION_SECONDS)
check_equal("the result", "44850",
            client.evaluate_source("(capture-error (job-result 'batch))", timeout=40))
