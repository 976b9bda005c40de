# After `migrate!` has raised node-down with the outcome not-applied, the process
# continues at the source, and its links and monitors report nothing while the source is reachable.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls) (recv (('call from _) (reply from 'alive) (serve-calls))))
  (define monitored (spawn 'a0 serve-calls))
  (define linked (spawn 'a0 serve-calls))
  (define link-owner (spawn (lambda () (link linked) (serve-calls))))
  (define (get-states)
    (map (lambda (pid) (capture-error (call pid 'state))) (list monitored linked link-owner)))
  (define (start-migration pid)
    (async (current-node)
           (lambda () (guard (raised (#t (error-outcome raised))) (migrate! pid 'b0) 'moved))))
  (monitor monitored)
  (get-states)""")
with pause_processes([] if IS_CONTROL else [cluster.get_node_pid("b0")]):
    print(client.evaluate_source("(map await (map start-migration (list monitored linked)))"))
    client.evaluate_source("(get-states)")
time.sleep(5)
check_equal("(report states)", "(no-report (alive alive alive))", client.evaluate_source(
    "(list (recv (('down _ _ reason) reason) (after 0 'no-report)) (get-states))"))
