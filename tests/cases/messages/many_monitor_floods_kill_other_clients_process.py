# 2,000 processes of a client make 200 monitors each of another client's process while its server
# is paused. The monitored process lives on. The control makes 2 monitors each.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("a", max_memory="64M")
owner, watcher = cluster.connect_client("bob"), cluster.connect_client()
owner.run_setup("""
  (define (serve-calls) (recv (('call from _) (reply from 'alive))) (serve-calls))
  (define server (spawn 'a0 (lambda () (register! 'server (self)) (serve-calls))))
  (call server #t)""")
watcher.run_setup(f"""
  (define server (whereis 'server 'a0))
  (define (add-monitors)
    (for-each (lambda (_) (monitor server)) (iota {2 if IS_CONTROL else 200}))
    (recv ('stop #f)))""")
with pause_processes([cluster.get_node_pid("a0")]):
    watcher.submit_source("(for-each (lambda (_) (spawn add-monitors)) (iota 2000))")
    time.sleep(1)
time.sleep(3)
check_equal("the reply of the monitored process", "alive",
            owner.evaluate_source("(call server #t)"))
