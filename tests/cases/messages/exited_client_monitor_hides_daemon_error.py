# The uncaught error of a daemon is logged if its only monitor belonged to a program that has
# exited.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_condition, wait_until

cluster = Cluster("a")
client = cluster.connect_client()
client.run_setup("""
  (define pricer
    (spawn-daemon 'a0 (lambda () (register! 'pricer (self)) (recv) (error "the curve is missing"))))
  (sleep 0.2)""")
cluster.run_command("eval", f"({'pid?' if IS_CONTROL else 'monitor'} (whereis 'pricer 'a0))")
time.sleep(6)
client.run_setup("(send pricer 'price)")
check_condition(wait_until(lambda: "the curve is missing" in cluster.read_logs(), 5),
                "the error in the log of a0", "no log has the error")
