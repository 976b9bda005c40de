# After a start at which markers/ could not be listed, the later markers still override the earlier
# ones at the next start. The control has no error.
# case: timeout=120 severity=1
import time

from fault_disk import FaultDisk
from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("")
disk = FaultDisk(cluster, "c")
cluster.start_machines("abc")
cluster.connect_client().run_setup("""
  (for-each (lambda (index) (dataset-put! index index) (sleep 1)) (iota 10))
  (dataset-put! 'dropped 1) (dataset-put! 'restored 2) (dataset-drop! 'restored) (sleep 2)""")
cluster.stop_machines("c")
disk.select_fault = lambda operation, inode: (
    "error" if operation == "readdir" and inode.path.endswith("markers") and not IS_CONTROL
    else None)
cluster.start_machines("c")
time.sleep(1)
disk.clear_faults()
cluster.connect_client().run_setup("(dataset-drop! 'dropped) (dataset-put! 'restored 2) (sleep 2)")

cluster.stop_machines("cab")
cluster.start_machines("c")
time.sleep(5)
# Without a quorum only a task can read them.
check_equal("the values of (dropped restored)", "(error 2)",
            cluster.connect_client().evaluate_source("""
  (map (lambda (name) (guard (raised (#t 'error)) (car (dataset-map values (list name)))))
       '(dropped restored))"""))
