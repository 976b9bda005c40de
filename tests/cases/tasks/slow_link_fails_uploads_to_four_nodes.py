# A client on a link of 1 Mbit/s sends 350 KB to each of four nodes, and none is reported as down,
# because the transfers keep making progress. The control sends all of it to one node.
# case: timeout=90 severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", node_count=4, has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (start-task node)
    (let ((row (list->vector (iota 50000 1000000000000))))
      (async node (lambda () (vector-length row)))))""")
cluster.limit_bandwidth("x", 1)
nodes = "a0 a0 a0 a0" if IS_CONTROL else "a0 a1 a2 a3"
check_equal("the results", "(50000 50000 50000 50000)", client.evaluate_source(
    f"(capture-error (map await (map start-task '({nodes}))))", 60))
