# After a restart of the only machine, a group has the member on a client that has reconnected, and
# none of the former servers, even if fewer nodes are started. The control omits the restart.
# case: severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", node_count=3)
subscriber = cluster.connect_client()
subscriber.run_setup("(group-join! 'subscribers)")
if not IS_CONTROL:
    subscriber.run_setup("""
      (define (serve) (group-join! 'subscribers) (recv (('call from _) (reply from #t))) (recv))
      (for-each (lambda (node) (call (spawn-daemon node serve) 'join)) (nodes))""")
    cluster.kill_machines("a")
    cluster._node_count = 1
    cluster.start_machines("a")
time.sleep(5)
check_equal("the number of members", "1", cluster.connect_client(user="bob").evaluate_source(
    "(capture-error (length (group-members 'subscribers)))"))
