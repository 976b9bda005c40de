# A pause of under 2.5 s is not reported as node-down. The destination of a large migration runs
# for 5 ms between pauses of 1 s. In the control, it is paused once.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("ab", node_count=2, max_memory="2G", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls state)
    (recv (('call from _) (reply from (vector? state)) (serve-calls state))))
  (define large (spawn 'a0 (lambda () (serve-calls (make-vector 20000000 1000000000000)))))
  (define main (self))
  (call large 'state)""")
destination_pids = [cluster.get_node_pid("a1")]
with pause_processes(destination_pids):
    client.run_setup("""
      (spawn (lambda () (send main (capture-error (begin (migrate! large 'a1) 'moved)))))
      (sleep 1)""")
for _ in range(0 if IS_CONTROL else 5):
    time.sleep(0.005)
    with pause_processes(destination_pids):
        time.sleep(1)
check_equal("the outcome", "moved", client.evaluate_source("(recv)"))
