# A reply that is too large for the caller's node raises a limit error in the
# caller, also if the caller is migrating. The node and another user's daemon keep running.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal, pause_processes

PRICE_COUNT = 1000 if IS_CONTROL else 10_000_000

cluster = Cluster(max_memory="128M")
other_client = cluster.connect_client(user="bob")
other_client.run_setup("""
  (define pricer (spawn-daemon 'a0 (lambda () (recv (('call from _) (reply from 'alive))))))""")
client = cluster.connect_client()
client.run_setup(f"""
  (define parent (self))
  (define prices (make-f64vector {PRICE_COUNT} 1.5))
  (define logger (spawn 'c0 (lambda () (recv) (recv))))
  (define caller
    (spawn 'a0 (lambda () (recv) (send logger 'started) (capture-error (call parent 'prices)))))
  (sleep 0.3)""")
# The migration waits until c0 has acknowledged the message to logger. The reply arrives meanwhile.
with pause_processes(cluster.get_pids("c")):
    client.run_setup("""
      (send caller 'start)
      (recv (('call from _)
             (spawn (lambda () (capture-error (migrate! caller 'b0))))
             (sleep 0.1)
             (reply from prices)
             (sleep 1)))""")
check_equal("the reply of the other user's daemon on a0", "alive",
            other_client.evaluate_source(
                "(begin (sleep 2) (capture-error (call pricer 'state 10)))"))
