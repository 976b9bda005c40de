# If two machines are partitioned and the client reaches both, `job-submit` raises node-down within
# 5 s. The client does not try one server after another. The control also cuts the client off from
# machine b.
# case: timeout=90 severity=3
from harness import IS_CONTROL, Cluster, check_condition

MAX_SECONDS = 7  # The 5 s of docs/storage.md, and 2 s for a loaded host.
cluster = Cluster("ab", node_count=3, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (measure-submission index)
    (let ((start (current-second)))
      (guard (raised ((node-down-error? raised) (- (current-second) start)))
        (job-submit (list 'eod index) list))))
  (define (measure-slowest-submission job-count)
    (let ((parent (self)))
      (for-each (lambda (index) (spawn (lambda () (send parent (measure-submission index)))))
                (iota job-count))
      (apply max (map (lambda (_) (recv)) (iota job-count)))))""")
with cluster.partition_hosts("ax" if IS_CONTROL else "a", "b"):
    client.run_setup("(sleep 5)")  # The machines have noticed the split.
    seconds = float(client.evaluate_source("(measure-slowest-submission 30)"))
check_condition(seconds <= MAX_SECONDS, f"the slowest submission within {MAX_SECONDS} s", seconds)
