# While the writes to the disk of one of three machines hang, a put still returns or
# raises, because the other two machines suffice. 80 s exceeds the timeout for one replica.
# case: timeout=120 severity=2

from fault_disk import FaultDisk
import harness


cluster = harness.Cluster("ab")
disk = FaultDisk(cluster, "c")
client = cluster.connect_client()
cluster.start_machines("c")
client.run_setup("""
(define (count-unfinished operation operation-count timeout)
  (let ((parent (self)) (deadline (+ (current-second) timeout)))
    (do ((index 0 (+ index 1))) ((= index operation-count))
      (spawn (current-node) (lambda () (capture-error (operation index)) (send parent 'finished)))
      (sleep 0.05))
    (let loop ((remaining operation-count))
      (if (zero? remaining)
          0
          (recv ('finished (loop (- remaining 1)))
                (after (max 0 (- deadline (current-second))) remaining))))))""")
if not harness.IS_CONTROL:
    disk.select_fault = lambda operation, inode: "hang" if operation in ("write", "sync") else None
unfinished_count = client.evaluate_source("""
(count-unfinished (lambda (index) (dataset-put! index (make-vector 3000 index))) 40 80)""", 95)
harness.check_equal("puts of 40 that have neither returned nor raised", "0", unfinished_count)
