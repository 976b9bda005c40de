# A checked store raises only if another process wrote the cell. The process's own
# `box-update!` is no conflict, also after a drain has moved the box to that process's node.
# case: severity=3
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster(machines="ab")
client = cluster.connect_client()
client.run_setup("""
  (define (serve-box total) (recv (('call from _) (reply from total) (serve-box total))))
  (define total (call (spawn-daemon 'b0 (lambda () (serve-box (box 1)))) 'get))
  (define (negate-and-restore!)
    (let ((old (unbox total)))
      (box-update! total -)
      (set-box! total old)
      (unbox total)))""")
if not IS_CONTROL:
    cluster.drain_node("b0")
check_equal("the content", "1", client.evaluate_source(
    "(run-on-node (node-of total) (lambda () (capture-error (negate-and-restore!))))"))
