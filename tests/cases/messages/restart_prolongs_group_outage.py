# `group-members` raises for at most 5 minutes after the loss of a machine with members, also if
# another server restarts meanwhile. The control omits the restart.
# case: timeout=420 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup("""
(call (spawn-daemon 'c0 (lambda ()
                          (for-each group-join! (iota 16))
                          (recv (('call from _) (reply from #t)))
                          (sleep 9999)))
      'join)""")
with cluster.partition_hosts("c", "abx"):
    cluster.kill_machines("c")
    time.sleep(150)
    if not IS_CONTROL:
        cluster.restart_node("b0")
    time.sleep(190)
    check_equal("groups that raise 340 s after the loss", "()",
                cluster.connect_client().evaluate_source("""
(filter (lambda (name) (captured-error? (capture-error (group-members name)))) (iota 16))"""))
