# A loss report names the node that was down, also if the target has migrated since.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls) (recv (('call from _) (reply from #t) (serve-calls))))
  (define server (spawn 'b0 serve-calls))
  (call server 0)""")
with cluster.partition_hosts("x", "b"):
    client.run_setup("(send server 'lost)")
    time.sleep(6)
time.sleep(5)
if not IS_CONTROL:
    client.run_setup(
        "(run-on-node (current-node) (lambda () (migrate! server 'c0) (call server 0)))")
check_equal("the node of the loss report", "b0", client.evaluate_source(
    "(guard (raised ((node-down-error? raised) (error-node raised))) (send server 'next))"))
