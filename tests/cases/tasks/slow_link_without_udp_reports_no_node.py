# A firewall passes only TCP. A client receives a result of 700 KB from each of two nodes over a
# link of 1 Mbit/s, and no node is reported as down. The control has a faster link.
# case: timeout=90 severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", node_count=2, has_namespaces=True)
with cluster.block_protocol("udp"):
    client = cluster.connect_client()
    cluster.limit_bandwidth("a", 100 if IS_CONTROL else 1)
    client.run_setup("(define (make-row) (list->vector (iota 100000 1000000000000)))")
    check_equal("the lengths of the results", "(100000 100000)", client.evaluate_source("""
      (capture-error (map (lambda (task) (vector-length (await task)))
                          (map (lambda (node) (async node make-row)) (nodes))))""", 60))
