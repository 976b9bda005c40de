# A client receives a result of 1.4 MB over a link of 1 Mbit/s, and no node is reported as down,
# because the transfer keeps making progress. The control has a faster link.
# case: timeout=90 severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", has_namespaces=True)
client = cluster.connect_client()
cluster.limit_bandwidth("a", 100 if IS_CONTROL else 1)
client.run_setup("(define (make-row) (list->vector (iota 200000 1000000000000)))")
check_equal("the length of the result", "200000", client.evaluate_source(
    "(capture-error (vector-length (await (async 'a0 make-row))))", 60))
