# A node that answers heartbeats over UDP, but whose connection delivers nothing, is reported as
# down, and is usable again afterwards. The control blocks both protocols.
# case: timeout=90 severity=2
from harness import IS_CONTROL, Cluster, check_equal, wait_until

cluster = Cluster("a", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(define target (spawn 'a0 (lambda () (recv)))) (monitor target) (sleep 1)")
with cluster.partition_hosts("x", "a") if IS_CONTROL else cluster.block_protocol("tcp"):
    check_equal("the report", "node-down",
                client.evaluate_source("(recv (('down _ _ reason) reason))"))
check_equal("whether the node is reachable again", True, wait_until(
    lambda: client.evaluate_source("(capture-error (run-on-node 'a0 current-node))") == "a0", 30))
