# Replicas that use up a disk's inodes leave a reserve for the catalog, as they do with its bytes,
# so a drop still works after a restart. The control's disk runs out of bytes first.
# case: timeout=90 severity=2
from harness import IS_CONTROL, Cluster, check_equal
from tmpfs_disk import mount_tmpfs

MOUNT_OPTIONS = "size=400m" if IS_CONTROL else "size=2g,nr_inodes=500"
ELEMENT_COUNT = 1_000_000 if IS_CONTROL else 1000

cluster = Cluster("a", max_memory="2G", has_namespaces=True)
cluster.stop_machines("a")
mount_tmpfs(cluster, "a", MOUNT_OPTIONS)

cluster.start_machines("a")
print(cluster.connect_client().evaluate_source(f"""
  (let loop ((index 0))
    (let ((result (capture-error (dataset-put! index (make-f64vector {ELEMENT_COUNT} 1.0)))))
      (if (captured-error? result) result (loop (+ index 1)))))""", 60))
cluster.stop_machines("a")
cluster.start_machines("a")
check_equal("result of a drop", "dropped", cluster.connect_client().evaluate_source(
    "(capture-error (dataset-drop! 0) 'dropped)"))
