# A machine that was stopped last has missed no join, so it lists groups after it restarts alone.
# The control restarts every machine.
# case: timeout=90 severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc")
cluster.stop_machines("bca")
cluster.start_machines("abc" if IS_CONTROL else "a")
check_equal("the number of members", "1", cluster.connect_client().evaluate_source(
    "(begin (group-join! 'subscribers) (length (group-members 'subscribers)))"))
