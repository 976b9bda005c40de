# A member migrates from one client to another and exits there. A crash of the second client, which
# has no member, fails no lookup. The control omits the migration.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")
source, destination = cluster.connect_client(), cluster.connect_client()
destination_name = destination.evaluate_source("(current-node)")
source.run_setup(f"""
  (define worker
    (spawn (lambda () (group-join! 'workers) (recv (('call from _) (reply from #t))) (recv))))
  (call worker #t)
  (sleep 1)
  {"" if IS_CONTROL else f"(migrate! worker '{destination_name})"}
  (send worker 'exit)
  (sleep 1)""")
destination.process.kill()
time.sleep(10)
check_equal("the members", "()", source.evaluate_source("(capture-error (group-members 'workers))"))
