# While the disk of one of three machines hangs, the catalog has a quorum, so jobs end and new ones
# can be submitted. In the control only the syncs of that disk hang.
# case: timeout=150 severity=2
from fault_disk import FaultDisk
from harness import IS_CONTROL, Cluster, check_equal, wait_until

RUNNING_COUNT_SOURCE = """
  (count (lambda (name) (eq? 'running (cdr (assq 'state (job-status name))))) (iota 12))"""

cluster = Cluster("")
disk = FaultDisk(cluster, "c")
cluster.start_machines("abc")
client = cluster.connect_client()
client.run_setup("""
  (for-each (lambda (index) (job-submit index (lambda () (sleep 10) index))) (iota 12))""")
disk.select_fault = lambda operation, inode: (
    "hang" if "data" in inode.path and (operation == "sync" or not IS_CONTROL) else None)
try:
    client.run_setup("(capture-error (dataset-put! 'first 1)) (sleep 10)")
    wait_until(lambda: client.evaluate_source(RUNNING_COUNT_SOURCE) == "0", 40)
    running_count = client.evaluate_source(RUNNING_COUNT_SOURCE)
    errors = client.evaluate_source("""
      (filter captured-error?
              (map (lambda (index) (capture-error (job-submit index list))) (iota 12 100)))""", 60)
finally:
    disk.clear_faults()
check_equal("(running jobs, errors of job-submit)", ("0", "()"), (running_count, errors))
