# `group-members` raises while "a node with members of the group is unreachable". Machines a and b
# are stopped during the join, and only they restart. In the control, b is running during the join.
# case: timeout=90 severity=1
from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abc")
cluster.stop_machines("a" if IS_CONTROL else "ab")
subscriber = cluster.connect_client()
subscriber.run_setup("(group-join! 'subscribers) (sleep 2)")
with pause_processes([subscriber.process.pid]):
    cluster.stop_machines("bc" if IS_CONTROL else "c")
    cluster.start_machines("ab")
    check_equal("the lookup", "node-down", cluster.connect_client(user="bob").evaluate_source(
        "(guard (error ((node-down-error? error) 'node-down)) (group-members 'subscribers))"))
