# `group-members` raises while "a node with members of the group is unreachable". Machine a is down
# during the joins, so only b and c record the client. Both restart after a, with their disks.
# In the control, a is running during the joins.
# case: timeout=90 severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

GROUP_COUNT = 24

cluster = Cluster("abc")
if not IS_CONTROL:
    cluster.stop_machines("a")
subscriber = cluster.connect_client()
subscriber.run_setup(f"""
  (define groups
    (map (lambda (index) (string->symbol (number->string index))) (iota {GROUP_COUNT})))
  (for-each group-join! groups)""")
groups = subscriber.evaluate_source("groups")
time.sleep(2)
with pause_processes([subscriber.process.pid]):
    cluster.stop_machines("abc" if IS_CONTROL else "bc")
    cluster.start_machines("abc")
    time.sleep(5)
    check_equal("the number of groups that are listed as empty", "0",
                cluster.connect_client(user="bob").evaluate_source(f"""
      (define (is-listed-as-empty? group)
        (guard (error ((node-down-error? error) #f)) (null? (group-members group))))
      (length (filter is-listed-as-empty? '{groups}))"""))
