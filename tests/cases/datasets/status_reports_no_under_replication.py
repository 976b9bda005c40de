# Once the start of a second machine has returned, `cluster status` on the first reports zero
# under-replicated files only if the second has every file.
# case: severity=1
from harness import IS_CONTROL, Cluster, check_equal, wait_until

FILE_COUNT = 10

cluster = Cluster("ab" if IS_CONTROL else "a", has_namespaces=True)
cluster.connect_client().run_setup(f"""
  (for-each (lambda (index) (dataset-put! index (make-bytevector 10000000))) (iota {FILE_COUNT}))
  (sleep 2)""")


def is_replication_complete():
    storage = cluster._groups["a"].get_status()["storage"]
    return storage is not None and storage["under_replicated_files"] == 0


if not IS_CONTROL:
    cluster.start_machines("b")
wait_until(is_replication_complete, 30)
check_equal("replicas on b once no file is reported as under-replicated", FILE_COUNT,
            len(list(cluster._directories["b"].glob("data/files/replicas/*"))))
