# Once a monitor has reported the exit of a migrated process, the name that it has left on its
# former node is free, also if the packets between the two servers are late. The control delays
# none.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls outcome) (recv (('call from _) (reply from outcome) (serve-calls outcome))))
  (define (run-service) (serve-calls (capture-error (register! 'service (self)) 'registered)))
  (define service (spawn 'a0 run-service))
  (call service 'outcome)
  (migrate! service 'b0)
  (monitor service)
  (call service 'outcome)
  (sleep 1)
  (call service 'outcome)""")
with cluster.partition_hosts("a", "y" if IS_CONTROL else "b"):
    client.run_setup("""
      (kill service)
      (recv (('down _ _ _) #t))
      (define successor (spawn 'a0 run-service))
      (sleep 0.2)""")
check_equal("the registration", "registered", client.evaluate_source("(call successor 'outcome)"))
