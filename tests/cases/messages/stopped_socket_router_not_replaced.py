# A stopped router is replaced by its nodes and no monitor fires, also with --router-sockets.
# case: severity=2
from harness import IS_CONTROL, Cluster, NodeGroup, check_equal, pause_processes

if not IS_CONTROL:
    start_nodes = NodeGroup.start_nodes
    NodeGroup.start_nodes = lambda *arguments: start_nodes(*arguments, "--router-sockets")

cluster = Cluster("a", node_count=2)
client = cluster.connect_client()
client.run_setup("(monitor (spawn 'a0 (lambda () (recv)))) (sleep 1)")
router_pid = cluster.get_pids("a")[-1]
try:
    with pause_processes([router_pid]):
        reason = client.evaluate_source("(recv (('down _ _ reason) reason) (after 8 'none))")
finally:
    cluster.stop_machines("a")
check_equal("the report of the monitor", "none", reason)
