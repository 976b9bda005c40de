# Once `migrate!` has returned, a sender that reaches the new node can call the
# process, also if it is cut off from the former node.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls) (recv (('call from _) (reply from (current-node)) (serve-calls))))
  (define server (spawn 'c0 serve-calls))
  (define (call-from-b0) (run-on-node 'b0 (lambda () (capture-error (call server 'node)))))""")
with cluster.partition_hosts("b", "c"):
    client.run_setup("(call-from-b0)")
    time.sleep(5)
    output = client.evaluate_source(
        f"(begin (call-from-b0) (migrate! server 'a0) (sleep {4 if IS_CONTROL else 0.2})"
        "        (call-from-b0))")
check_equal("the reply", "a0", output)
