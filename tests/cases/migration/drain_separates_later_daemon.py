# A daemon that is spawned by name on a drained node starts on the server to which that node's
# daemons have moved, and finds their names. The control has no drain.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", 3)
client = cluster.connect_client()
client.run_setup(
    "(define (serve-calls thunk) (recv (('call from _) (reply from (thunk)) (serve-calls thunk))))")
for node in ("a0", "b1", "c2"):
    client.run_setup(f"""(call (spawn-daemon '{node}
      (lambda () (register! 'store-{node} (self)) (serve-calls list))) 0)""")
    if not IS_CONTROL:
        cluster.drain_node(node)
    check_equal(f"whether the second daemon of {node} finds the first", "#t",
                client.evaluate_source(f"""(call (spawn-daemon '{node}
                  (lambda () (serve-calls (lambda () (pid? (whereis 'store-{node})))))) 0)"""))
    cluster.run_command("undrain", node)
