# A name for a process on another node ends when that node is down, also if the process
# registered the name and then migrated. The name can then be registered again.
# case: severity=2
from harness import IS_CONTROL, Cluster, check_equal, wait_until

cluster = Cluster()
client = cluster.connect_client()
client.run_setup(f"""
  (define pricer (spawn-daemon '{"b0" if IS_CONTROL else "a0"} (lambda () (recv))))
  (run-on-node 'a0 (lambda () (register! 'pricer pricer)))
  (migrate! pricer 'b0)""")
cluster.kill_machines("b")
wait_until(lambda: client.evaluate_source("(whereis 'pricer 'a0)") == "#f", 15)
check_equal("(whereis 'pricer 'a0) and a new registration, 15 s after the crash", "(#f registered)",
            client.evaluate_source("""
  (list (whereis 'pricer 'a0)
        (run-on-node 'a0 (lambda () (capture-error (register! 'pricer (self)) 'registered))))"""))
