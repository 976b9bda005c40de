# A monitor reports the exit reason of a target that has migrated after its watcher did, also if
# the node that the watcher has left fails at that time.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abcd", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define main (self))
  (define target (spawn 'c0 (lambda () (recv))))
  (spawn 'a0 (lambda ()
               (monitor target)
               (migrate! 'b0)
               (send main 'moved)
               (recv (('down _ _ reason) (send main reason)))))
  (recv ('moved #t))
  (migrate! target 'd0)""")
time.sleep(5)
with pause_processes([] if IS_CONTROL else cluster.get_pids("a")):
    reason = client.evaluate_source("(begin (send target 'exit) (recv))")
check_equal("the exit reason", "normal", reason)
