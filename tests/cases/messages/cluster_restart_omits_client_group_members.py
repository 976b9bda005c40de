# `group-members` raises while "a node with members of the group is unreachable". After a restart of
# every server, that includes a sleeping client. The control keeps one server running.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster()
subscriber = cluster.connect_client()
subscriber.run_setup("(group-join! 'subscribers)")
with pause_processes([subscriber.process.pid]):
    machines = "ab" if IS_CONTROL else "abc"
    cluster.kill_machines(machines)
    cluster.start_machines(machines)
    check_equal("the lookup", "node-down", cluster.connect_client(user="bob").evaluate_source(
        "(guard (error ((node-down-error? error) 'node-down)) (group-members 'subscribers))"))
