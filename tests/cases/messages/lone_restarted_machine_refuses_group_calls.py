# One of three machines has no quorum, so it refuses joins and complete lookups, with no effect.
# Both work once the others have started. The control starts every machine at once.
# case: timeout=90 severity=3
from harness import IS_CONTROL, Cluster, check_equal, wait_until

LOOKUP = "(capture-error (length (group-members 'subscribers)))"

cluster = Cluster("abc")
cluster.stop_machines("bca")
cluster.start_machines("abc" if IS_CONTROL else "a")
client = cluster.connect_client()
if not IS_CONTROL:
    check_equal("the results on one machine", "(node-down node-down ())", client.evaluate_source("""
      (map (lambda (thunk) (guard (error ((node-down-error? error) 'node-down)) (thunk)))
           (list (lambda () (group-join! 'subscribers))
                 (lambda () (group-members 'subscribers))
                 (lambda () (group-members 'subscribers 'reachable))))"""))
    cluster.start_machines("bc")
wait_until(lambda: client.evaluate_source(LOOKUP) == "0", 10)
check_equal("the number of members before the join", "0", client.evaluate_source(LOOKUP))
client.run_setup("(group-join! 'subscribers)")
check_equal("the number of members", "1", client.evaluate_source(LOOKUP))
