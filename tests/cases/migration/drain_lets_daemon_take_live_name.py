# `register!` raises for the name of a live daemon, also if a drain moves the caller first. The
# primary moves later because it waits in a map. The control drains another node.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster()
client = cluster.connect_client()
client.run_setup("""
  (define primary
    (spawn-daemon 'a0 (lambda ()
                        (register! 'service (self))
                        (parallel-map (lambda (index) (sleep 2)) (iota 1))
                        (recv (('call from _) (reply from (eq? (whereis 'service) (self))))))))
  (sleep 0.3)
  (spawn-daemon 'a0 (lambda ()
                      (do () ((not (captured-error? (capture-error (register! 'service (self))))))
                        (sleep 0.1))
                      (recv)))
  (sleep 0.3)""")
cluster.drain_node("b0" if IS_CONTROL else "a0")
check_equal("whether the primary has its name", "#t", client.evaluate_source("(call primary 0)"))
