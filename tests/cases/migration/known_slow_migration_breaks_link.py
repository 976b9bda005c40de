# A link between two live processes stays intact when both migrate, however long one
# of the migrations takes, and whether or not it succeeds. No pause here exceeds 1.5 s.
# slow_link_migration_keeps_link.py also requires the migration to succeed.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("ab", node_count=2, max_memory="2G", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls state)
    (recv (('call from 'state) (reply from (vector? state)) (serve-calls state))
          (('call from thunk) (reply from (thunk)) (serve-calls state))))
  (define large (spawn 'a0 (lambda () (serve-calls (make-vector 20000000 1000000000000)))))
  (define small (spawn 'b0 (lambda () (link large) (serve-calls #()))))
  (define (get-states) (map (lambda (pid) (capture-error (call pid 'state))) (list large small)))
  (get-states)""")
destination_pids = [cluster.get_node_pid("a1")]
# The pauses of the destination slow down the transfer of the large heap.
with pause_processes(destination_pids):
    client.run_setup("""
      (define migration
        (async (current-node)
               (lambda ()
                 (guard (raised ((and (node-down-error? raised) (eq? (error-node raised) 'a1))
                                 (if (eq? (error-outcome raised) 'not-applied) 'a0 raised)))
                   (migrate! large 'a1)
                   'a1))))
      (sleep 0.5)
      (call small (lambda () (migrate! 'b1) (send large 'moved) #t))
      (sleep 0.5)""")
for _ in range(0 if IS_CONTROL else 5):
    time.sleep(0.005)
    with pause_processes(destination_pids):
        time.sleep(1)
time.sleep(4)
check_equal("the states", "(#t #t)", client.evaluate_source("(get-states)"))
check_equal("the node after the migration", client.evaluate_source("(await migration)"),
            client.evaluate_source("(call large current-node)"))
