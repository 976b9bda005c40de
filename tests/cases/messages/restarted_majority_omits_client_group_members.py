# A restart of the majority that missed a join never omits that member, because such a join is
# refused. In the control, b is running during the join, which succeeds.
# case: timeout=90 severity=1
from harness import IS_CONTROL, Cluster, check_condition, check_equal, pause_processes

cluster = Cluster("abc")
cluster.stop_machines("a" if IS_CONTROL else "ab")
subscriber = cluster.connect_client()
check_equal("the join", "joined" if IS_CONTROL else "node-down", subscriber.evaluate_source(
    "(guard (error ((node-down-error? error) 'node-down)) (group-join! 'subscribers) 'joined)"))
with pause_processes([subscriber.process.pid]):
    cluster.stop_machines("bc" if IS_CONTROL else "c")
    cluster.start_machines("ab")
    cluster.resume_catalog("c")
    output = cluster.connect_client(user="bob").evaluate_source(
        "(guard (error ((node-down-error? error) 'node-down)) (group-members 'subscribers))")
expected_outputs = ["node-down"] if IS_CONTROL else ["node-down", "()"]
check_condition(output in expected_outputs, f"one of {expected_outputs}", output)
