# The destination of a large migration runs for 5 ms between pauses of 1 s, which cannot be told
# from one long pause. The migration completes or raises node-down, and the process then runs on one
# node with its state. In the control, the destination is paused once, and the migration completes.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, pause_processes

cluster = Cluster("ab", node_count=2, max_memory="2G", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls state)
    (recv (('call from _) (reply from (list (current-node) (vector-length state)))
           (serve-calls state))))
  (define large (spawn 'a0 (lambda () (serve-calls (make-vector 20000000 1000000000000)))))
  (define main (self))
  (call large 'state)""")
destination_pids = [cluster.get_node_pid("a1")]
with pause_processes(destination_pids):
    client.run_setup("""
      (spawn (lambda () (send main (guard (raised ((node-down-error? raised) 'node-down))
                                    (migrate! large 'a1)
                                    'moved))))
      (sleep 1)""")
for _ in range(0 if IS_CONTROL else 5):
    time.sleep(0.005)
    with pause_processes(destination_pids):
        time.sleep(1)
outcome = client.evaluate_source("(recv)")
check_condition(outcome == "moved" or outcome == "node-down" and not IS_CONTROL,
                "moved, or node-down after repeated pauses", outcome)
check_equal("the process's node and state", f"({'a1' if outcome == 'moved' else 'a0'} 20000000)",
            client.evaluate_source("(call large 'state)"))
