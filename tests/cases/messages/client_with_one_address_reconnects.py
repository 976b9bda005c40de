"""A client that was given one address reconnects after that machine is gone and the others have
restarted. The control does not restart the others."""
# case: severity=2

from harness import IS_CONTROL, Cluster, check_condition, wait_until

cluster = Cluster("a")
client = cluster.connect_client()
cluster.start_machines("bc")
check_condition(wait_until(lambda: client.evaluate_source("(nodes)") == "(a0 b0 c0)", 20),
                "three nodes", client.evaluate_source("(nodes)"))
cluster.kill_machines("a" if IS_CONTROL else "abc")
if not IS_CONTROL:
    # The client gives up its routes to the former nodes.
    wait_until(lambda: client.evaluate_source("(capture-error (nodes))").startswith("(error"), 20)
    cluster.start_machines("bc")
source = "(capture-error (map (lambda (node) (run-on-node node current-node)) '(b0 c0)))"
check_condition(wait_until(lambda: client.evaluate_source(source) == "(b0 c0)", 20), "(b0 c0)",
                client.evaluate_source(source))
