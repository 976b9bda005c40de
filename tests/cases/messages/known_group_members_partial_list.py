# Work on an unreachable node may be refused but is never answered wrongly, so
# `group-members` lists a live member on an unreachable node or raises node-down.
# case: severity=3
import contextlib
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal

cluster = Cluster(has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (serve-calls) (recv (('call from _) (reply from 'alive) (serve-calls))))
  (define members
    (map (lambda (node) (spawn-daemon node (lambda () (group-join! 'positions) (serve-calls))))
         '(a0 b0 c0)))
  (define (call-members) (map (lambda (member) (call member 'status)) members))
  (call-members)""")
with contextlib.nullcontext() if IS_CONTROL else cluster.partition_hosts("c", "abx"):
    time.sleep(8)
    output = client.evaluate_source(
        "(guard (raised ((node-down-error? raised) 'node-down))"
        " (length (group-members 'positions)))")
time.sleep(5)
check_equal("the replies after the partition", "(alive alive alive)",
            client.evaluate_source("(call-members)"))
check_condition(output in ("3", "node-down"), "3 members or node-down", output)
