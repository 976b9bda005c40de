# A client monitors another client's process in an endless loop while their server is paused, so
# many monitors are in transit. The loop gets a limit error, and the monitored process lives on.
# The control has no pause.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("a", max_memory="64M")
owner, watcher = cluster.connect_client("bob"), cluster.connect_client()
owner.run_setup("""
  (define (serve-calls) (recv (('call from _) (reply from 'alive))) (serve-calls))
  (define server (spawn 'a0 (lambda () (register! 'server (self)) (serve-calls))))
  (call server #t)""")
watcher.run_setup("(define server (whereis 'server 'a0))")
with pause_processes([] if IS_CONTROL else [cluster.get_node_pid("a0")]):
    watcher.submit_source("""
      (guard (raised ((limit-error? raised) 'limited)) (let loop () (monitor server) (loop)))""")
    time.sleep(0.7)
check_equal("the result of the loop", "limited", watcher.read_output())
time.sleep(2)
check_equal("the reply of the monitored process", "alive",
            owner.evaluate_source("(call server #t)"))
