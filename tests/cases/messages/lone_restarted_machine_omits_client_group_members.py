# `group-members` raises while "a node with members of the group is unreachable". Machine a is down
# during the join, and is the only one that restarts. In the control, it is running during the join.
# case: timeout=90 severity=1
from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abc")
if not IS_CONTROL:
    cluster.stop_machines("a")
subscriber = cluster.connect_client()
subscriber.run_setup("(group-join! 'subscribers) (sleep 2)")
with pause_processes([subscriber.process.pid]):
    cluster.stop_machines("abc" if IS_CONTROL else "bc")
    cluster.start_machines("a")
    check_equal("the lookup", "node-down", cluster.connect_client(user="bob").evaluate_source(
        "(guard (error ((node-down-error? error) 'node-down)) (group-members 'subscribers))"))
