# The pid of a process works after a drain has moved it back to the server that created
# it, also if that is the only server left once the drained one is switched off.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc" if IS_CONTROL else "ab")
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls) (recv (('call from _) (reply from 'alive) (serve-calls))))
  (define pricer (spawn-daemon 'a0 serve-calls))
  (migrate! pricer 'b0)
  (call pricer 'state)""")
cluster.drain_node("b0")
cluster.stop_machines("b")
time.sleep(6)
check_equal("the reply of pricer", "alive",
            client.evaluate_source("(capture-error (call pricer 'state 5))"))
