# `group-members` raises while "a node with members of the group is unreachable". After a restart of
# every server, machine a starts first, without its `group_clients` file. The control keeps it.
# case: timeout=90 severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("abc", node_count=2)
subscriber = cluster.connect_client()
subscriber.run_setup("""
  (define groups (map (lambda (index) (string->symbol (number->string index))) (iota 48)))
  (for-each group-join! groups)""")
groups = subscriber.evaluate_source("groups")
time.sleep(2)
with pause_processes([subscriber.process.pid]):
    cluster.stop_machines("abc")
    if not IS_CONTROL:
        (cluster._directories["a"] / "data" / "group_clients").unlink()
    cluster.start_machines("abc")
    time.sleep(5)
    check_equal("the distinct results", "(node-down)",
                cluster.connect_client(user="bob").evaluate_source(f"""
      (define (list-members group)
        (guard (error ((node-down-error? error) 'node-down)) (group-members group)))
      (delete-duplicates (map list-members '{groups}))"""))
