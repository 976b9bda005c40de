# Once `group-join!` has returned on a server that is cut off, `group-members` on the other side
# lists the member or raises node-down.
# case: severity=3
import contextlib

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
observer = cluster.connect_client(host="y")
with contextlib.nullcontext() if IS_CONTROL else cluster.partition_hosts("c", "aby"):
    client.run_setup("""
      (define parent (self))
      (spawn 'c0 (lambda () (group-join! 'positions) (send parent 'joined) (recv)))
      (recv)""")
    output = observer.evaluate_source(
        "(guard (raised ((node-down-error? raised) 'node-down))"
        " (length (group-members 'positions)))")
check_condition(output in ("1", "node-down"), "1 member or node-down", output)
