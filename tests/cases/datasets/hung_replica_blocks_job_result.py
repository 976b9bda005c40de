# The result of an ended job stays readable while the reads of one of its three
# replicas hang. A read that raises is accepted too.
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
                (after (max 0 (- deadline (current-second))) remaining))))))
(define (get-job-name index) (format "job-~a" index))
(do ((index 0 (+ index 1))) ((= index 24))
  (job-result (job-submit (get-job-name index) (lambda () (make-vector 3000 index)))))""")
if not harness.IS_CONTROL:
    disk.select_fault = lambda operation, inode: (
        "hang" if operation == "read" and "/replicas/" in inode.path else None)
unfinished_count = client.evaluate_source("""
(count-unfinished (lambda (index) (job-result (get-job-name index))) 24 80)""", 95)
harness.check_equal("reads of 24 that have neither returned nor raised", "0", unfinished_count)
