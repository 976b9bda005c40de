# The uncaught error of a daemon is logged if its only monitor belonged to a client that has been
# killed with SIGKILL. In the control, that client has no monitor.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_condition, wait_until

cluster = Cluster("a")
client = cluster.connect_client()
client.run_setup("""
  (define pricer
    (spawn-daemon 'a0 (lambda ()
                        (register! 'pricer (self))
                        (recv (('call from _) (reply from #t)))
                        (recv)
                        (error "the curve is missing"))))
  (call pricer 'ready?)""")
watcher = cluster.connect_client()
watcher.run_setup(f"({'pid?' if IS_CONTROL else 'monitor'} (whereis 'pricer 'a0)) (sleep 1)")
watcher.process.kill()
time.sleep(6)
client.run_setup("(send pricer 'price)")
check_condition(wait_until(lambda: "the curve is missing" in cluster.read_logs(), 5),
                "the error in the log of a0", "no log has the error")
