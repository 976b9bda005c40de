# A server that is cut off from the quorum refuses a join, and the other side lists no member. In
# the control, the join succeeds and is listed.
# case: severity=3
import contextlib

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
observer = cluster.connect_client(host="y")
with contextlib.nullcontext() if IS_CONTROL else cluster.partition_hosts("c", "aby"):
    result = client.evaluate_source("""
      (let ((parent (self)))
        (spawn 'c0 (lambda ()
                     (send parent (guard (raised ((node-down-error? raised) 'node-down))
                                    (group-join! 'positions)
                                    'joined))
                     (recv)))
        (recv))""")
    check_equal("the join", "joined" if IS_CONTROL else "node-down", result)
    output = observer.evaluate_source("(capture-error (length (group-members 'positions)))")
check_equal("the number of members", "1" if IS_CONTROL else "0", output)
