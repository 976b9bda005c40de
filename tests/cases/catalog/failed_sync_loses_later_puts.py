# A put that has returned survives a power loss, also if an earlier sync of the only voter's
# log failed once with EIO. Puts may raise after the error, and `cluster recover` may be necessary.
# case: timeout=120 severity=1

from fault_disk import FaultDisk
import harness


def fail_one_log_sync(operation, inode):
    if operation == "sync" and inode.path.endswith(".wal") and len(inode.dirty_keys) >= 3:
        disk.select_fault = lambda operation, inode: None
        return "error"
    return None


def list_datasets():
    client = cluster.connect_client()
    if not harness.wait_until(lambda: "error" not in client.evaluate_source("(datasets)"), 15):
        return None
    return client.evaluate_source("(display (datasets)) (newline)").strip("()").split()


cluster = harness.Cluster("")
disk = FaultDisk(cluster, "a")
cluster.start_machines("a")
writer = cluster.connect_client()
writer.run_setup("""
(define (try-put name) (eq? #t (capture-error (dataset-put! name (make-string 1900 #\\a)) #t)))
(define (put-concurrently names)
  (let ((parent (self)))
    (for-each (lambda (name) (spawn (current-node) (lambda () (send parent (try-put name))))) names)
    (for-each (lambda (name) (recv)) names)))""")
if not harness.IS_CONTROL:
    disk.select_fault = fail_one_log_sync
writer.run_setup("(put-concurrently (iota 60)) (sleep 3)")
assert disk.select_fault is not fail_one_log_sync, "no sync of the log covered three pages"
confirmed_names = writer.evaluate_source("(take-while try-put (iota 30 100))").strip("()").split()
disk.cut_power()

cluster.start_machines("a")
stored_names = list_datasets()
if stored_names is None:
    cluster.stop_machines("a")
    harness.run_alate("cluster", "recover", f"--dir={disk.path}")
    cluster.start_machines("a")
    stored_names = list_datasets() or []
harness.check_equal("confirmed names that are lost", [],
                    [name for name in confirmed_names if name not in stored_names])
