# case: exclusive timeout=90 severity=2
"""A client receives a result of 100 KB from each of 16 machines over a link of 1 Mbit/s, and no
node is reported as down. It fails more often if, as here, a firewall passes only TCP. The control
has a faster link."""

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", has_namespaces=True)
cluster.start_machines("bcdefghijklmnop", options=["--ephemeral"])
with cluster.block_protocol("udp"):
    client = cluster.connect_client()
    client.run_setup("""
      (define (make-row) (f64vector-tabulate (lambda (_) (random-real)) 12500))
      (for-each (lambda (node) (await (async node current-node))) (nodes))""")
    cluster._network.limit_input("x", 100 if IS_CONTROL else 1)
    check_equal("the number of failed tasks", "0", client.evaluate_source("""
      (count (lambda (task) (captured-error? (capture-error (await task))))
             (map (lambda (node) (async node make-row)) (nodes)))""", 60))
