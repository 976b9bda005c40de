# Machine b never stops, so it has missed no join, and it lists every group alone. The start of a
# second machine of five must not fail those lookups. The control does not start that machine.
# case: timeout=90 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

COUNT_LISTED_GROUPS = """
  (length (filter (lambda (name) (equal? (capture-error (group-members name)) (list member-pid)))
                  names))"""

cluster = Cluster("bacde")
cluster.stop_machines("acde")
time.sleep(8)  # Until the catalog of b reports the loss of its quorum.
client = cluster.connect_client()
client.run_setup("""
  (define names (iota 32))
  (define member-pid
    (spawn 'b0 (lambda ()
                 (for-each group-join! names)
                 (recv (('call from _) (reply from #t)))
                 (sleep 9999))))
  (call member-pid 'join)""")
check_equal("the groups listed before the start", "32", client.evaluate_source(COUNT_LISTED_GROUPS))
cluster.start_machines("" if IS_CONTROL else "a")
time.sleep(5)
check_equal("the groups listed after the start", "32", client.evaluate_source(COUNT_LISTED_GROUPS))
