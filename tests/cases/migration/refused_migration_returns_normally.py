# `migrate!` returns only once the process is at the destination. A draining node accepts no
# process, so the call raises and the process continues. In the control, the node is undrained.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("ab")
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls) (recv (('call from _) (reply from (current-node)) (serve-calls))))
  (define server (spawn 'a0 serve-calls))""")
cluster.drain_node("b0")
if IS_CONTROL:
    cluster.run_command("undrain", "b0")
check_equal("the outcome and the node", "(returned b0)" if IS_CONTROL else "(not-applied a0)",
            client.evaluate_source("""
  (let ((outcome (guard (raised ((node-down-error? raised) (error-outcome raised)))
                   (migrate! server 'b0)
                   'returned)))
    (list outcome (call server 'node)))"""))
