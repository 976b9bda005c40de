# One or two of five machines have no quorum. They list the reachable members of every group, and
# refuse a complete lookup. The control does not start the second machine.
# case: timeout=90 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

COUNT_LISTED_GROUPS = """
  (count (lambda (name) (equal? (group-members name 'reachable) (list member-pid))) names)"""

cluster = Cluster("bacde")
client = cluster.connect_client()
client.run_setup("""
  (define names (iota 32))
  (define member-pid
    (spawn 'b0 (lambda ()
                 (for-each group-join! names)
                 (recv (('call from _) (reply from #t)))
                 (sleep 9999))))
  (call member-pid 'join)""")
cluster.stop_machines("acde")
time.sleep(8)  # Until the catalog of b reports the loss of its quorum.
check_equal("the groups listed before the start", "32", client.evaluate_source(COUNT_LISTED_GROUPS))
cluster.start_machines("" if IS_CONTROL else "a")
time.sleep(5)
check_equal("the groups listed after the start", "32", client.evaluate_source(COUNT_LISTED_GROUPS))
check_equal("a complete lookup", "node-down", client.evaluate_source(
    "(guard (error ((node-down-error? error) 'node-down)) (group-members 0))"))
