# A drain moves a daemon's two boxes, and writers only wait. A box-update! whose procedure reads the
# other box works before and after the drain, so it must not raise during it.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("a", node_count=4)
client = cluster.connect_client()
client.run_setup("""
  (define-values (total fee)
    (apply values
           (call (spawn-daemon
                  'a0 (lambda () (recv (('call from _) (reply from (list (box 0) (box 1)))))))
                 'boxes)))
  (define (compute-fee) (apply + (iota 20000)) (unbox fee))
  (define (add-fees)
    (let ((deadline (+ (current-second) 4)))
      (let loop ()
        (box-update! total (lambda (old) (+ old (compute-fee))))
        (if (< (current-second) deadline) (loop) 'done))))
  (define tasks (map (lambda (node) (async node add-fees)) '(a1 a2 a1 a2)))""")
time.sleep(1)
cluster.drain_node("a3" if IS_CONTROL else "a0")
check_equal("distinct outcomes", "(done)", client.evaluate_source(
    "(delete-duplicates (map (lambda (task) (capture-error (await task))) tasks))"))
