# DATA12: a failing disk loses its replicas, but not the processes of its node. Reads and writes on
# the disk of one of three machines return EIO while a process there computes. In the control, the
# requests for `machine.load` succeed.
# case: severity=1
from fault_disk import FaultDisk
import harness


def select_fault(operation, inode):
    is_exempt = harness.IS_CONTROL and inode.path.endswith("machine.load")
    return "error" if operation in ("read", "write", "sync") and not is_exempt else None


cluster = harness.Cluster("ab")
disk = FaultDisk(cluster, "c")
cluster.start_machines("c")
client = cluster.connect_client()
client.run_setup("""
  (define (count-steps step-count)
    (let loop ((step 0) (value 1))
      (if (= step step-count) step (loop (+ step 1) (modulo (+ (* value 31) step) 1000003)))))
  (define (serve-calls)
    (recv (('call from step-count) (reply from (count-steps step-count))))
    (serve-calls))
  (define server (spawn 'c0 serve-calls))
  (call server 1)""")
disk.select_fault = select_fault
output = client.evaluate_source("(capture-error (call server 50000000))")
disk.clear_faults()
harness.check_equal("the reply", "50000000", output)
