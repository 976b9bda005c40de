# A drain keeps the daemons of one node together with their names and causes no errors,
# so a daemon that finds its sibling with `whereis` survives it.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster()
client = cluster.connect_client()
client.run_setup("""
  (define (serve-prices prices)
    (recv (('call from index) (reply from (vector-ref prices index)) (serve-prices prices))))
  (define (poll-store) (call (whereis 'store) 0) (sleep 0.001) (poll-store))
  (define store
    (spawn-daemon 'a0 (lambda () (register! 'store (self)) (serve-prices (make-vector 2000000 1)))))
  (call store 0)
  (monitor (spawn-daemon 'a0 poll-store))
  (sleep 0.2)""")
cluster.drain_node("b0" if IS_CONTROL else "a0")
check_equal("the exit reason of the polling daemon", "none",
            client.evaluate_source("(recv (('down _ _ reason) reason) (after 1 'none))"))
