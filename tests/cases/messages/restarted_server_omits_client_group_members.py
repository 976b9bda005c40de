# `group-members` raises while a live client with members is unreachable, also after an unrelated
# server has restarted. The client joined before the partition. The control omits the restart.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal

COUNT_EMPTY_GROUPS = """
  (count (lambda (name) (guard (raised ((node-down-error? raised) #f))
                          (null? (group-members name))))
         (iota 60))"""

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
member = cluster.connect_client(host="y")
member.run_setup("(for-each group-join! (iota 60))")
with cluster.partition_hosts("y", "abcx"):
    time.sleep(5)
    if not IS_CONTROL:
        cluster.restart_node("b0")
    time.sleep(14)
    empty_count = client.evaluate_source(COUNT_EMPTY_GROUPS)
time.sleep(5)
check_equal("empty groups after the partition", "0", client.evaluate_source(COUNT_EMPTY_GROUPS))
check_equal("empty groups during the partition", "0", empty_count)
