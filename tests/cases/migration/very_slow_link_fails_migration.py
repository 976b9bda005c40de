# A migration succeeds although heartbeats wait behind its data for longer than the failure timeout,
# because the destination keeps acknowledging that data. The control has a faster link.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls state)
    (recv (('call from _) (reply from (vector-length state)) (serve-calls state))))
  (define large (spawn (lambda () (serve-calls (make-vector 200000 1000000000000)))))
  (call large 'length)""")
cluster.limit_bandwidth("x", 100 if IS_CONTROL else 1)
check_equal("the length after the migration", "200000",
            client.evaluate_source("(capture-error (migrate! large 'a0) (call large 'length))", 45))
