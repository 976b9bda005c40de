# A name for a process on another node ends when that node is down, so that a replacement can take
# it. A daemon registers on a0, migrates to b0 and later to c0, which crashes. In the control, it
# migrates to c0 directly.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster()
client = cluster.connect_client()
client.run_setup(f"""
  (define service
    (spawn-daemon 'a0 (lambda () (register! 'service (self)) (sleep 1000))))
  (sleep 0.2)
  (migrate! service '{"c0" if IS_CONTROL else "b0"})
  (sleep 1)
  (migrate! service 'c0)
  (sleep 1)""")
cluster.kill_node("c0")
time.sleep(15)
check_equal("the result of (whereis 'service) on a0, 15 s after the crash", "#f",
            client.evaluate_source("(run-on-node 'a0 (lambda () (whereis 'service)))"))
