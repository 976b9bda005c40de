# After the loss of a machine with members, `group-members` raises until that machine is
# decommissioned, also if another server restarts meanwhile. The control omits the restart.
# case: timeout=120 severity=2
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, wait_until

COUNT_FAILURES = """
  (count (lambda (name) (captured-error? (capture-error (group-members name)))) (iota 16))"""

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
(call (spawn-daemon 'c0 (lambda ()
                          (for-each group-join! (iota 16))
                          (recv (('call from _) (reply from #t)))
                          (sleep 9999)))
      'join)""")
with cluster.partition_hosts("c", "abx"):
    cluster.kill_machines("c")
    time.sleep(6)
    if not IS_CONTROL:
        cluster.restart_node("b0")
    check_equal("the lookups that raise", "16", client.evaluate_source(COUNT_FAILURES))
    check_equal("the reachable members", "()", client.evaluate_source(
        "(append-map (lambda (name) (group-members name 'reachable)) (iota 16))"))
    result = cluster.run_command("decommission", "c")
    check_condition(result.returncode == 0, "c is decommissioned", result.stdout)
    wait_until(lambda: client.evaluate_source(COUNT_FAILURES) == "0", 5)
    check_equal("the lookups that raise afterwards", "0", client.evaluate_source(COUNT_FAILURES))
