# If two machines are partitioned and the client reaches both, a put raises node-down within 5 s.
# The client does not try one holder after another. The control also cuts the client off from
# machine b.
# case: timeout=90 severity=3
from harness import IS_CONTROL, Cluster, check_condition

MAX_SECONDS = 7  # The 5 s of docs/storage.md, and 2 s for a loaded host.
cluster = Cluster("ab", node_count=3, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (measure-put index)
    (let ((start (current-second)))
      (capture-error (dataset-put! (list 'prices index) index))
      (- (current-second) start)))
  (define (measure-slowest-put put-count)
    (let ((parent (self)))
      (for-each (lambda (index) (spawn (lambda () (send parent (measure-put index)))))
                (iota put-count))
      (apply max (map (lambda (_) (recv)) (iota put-count)))))""")
with cluster.partition_hosts("ax" if IS_CONTROL else "a", "b"):
    seconds = float(client.evaluate_source("(measure-slowest-put 30)"))
check_condition(seconds <= MAX_SECONDS, f"the slowest put within {MAX_SECONDS} s", seconds)
