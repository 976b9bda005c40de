# `group-members` raises only "while a node with members of the group is unreachable". A sleeping
# client that is in 500 groups also makes it raise for other groups, all of whose members are on
# live servers. In the control, the client is in no group.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster()
subscriber = cluster.connect_client(user="alice")
reader = cluster.connect_client(user="bob")
subscriber.run_setup(f"""
(for-each (lambda (index) (group-join! (list 'ticker index))) (iota {0 if IS_CONTROL else 500}))""")
reader.run_setup("""
(define names (map (lambda (index) (list 'desk index)) (iota 200)))
(call (spawn 'a0 (lambda ()
                   (for-each group-join! names)
                   (recv (('call from _) (reply from #t)))
                   (recv)))
      'wait)
(define (list-failed-groups)
  (filter (lambda (name) (captured-error? (capture-error (group-members name)))) names))""")
check_equal("failed groups before the sleep", "()", reader.evaluate_source("(list-failed-groups)"))
with pause_processes([subscriber.process.pid]):
    time.sleep(8)
    check_equal("failed groups in the sleep", "()", reader.evaluate_source("(list-failed-groups)"))
