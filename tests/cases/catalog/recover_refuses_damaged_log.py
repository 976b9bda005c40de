# After `catalog_files_damaged` on the only voter, operations.md says "use `cluster recover`
# to accept the files as they are". One wrong bit in etcd's log does not make the intact database,
# commit markers and replicas unusable.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, run_alate

RECORD_OFFSET = 700

cluster = Cluster("a", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices (iota 5000)) (sleep 1)")
cluster.stop_machines("a")
directory = cluster._directories["a"]
if not IS_CONTROL:
    with next(directory.rglob("*.wal")).open("r+b") as log_file:
        log_file.seek(RECORD_OFFSET)
        byte = log_file.read(1)[0]
        log_file.seek(RECORD_OFFSET)
        log_file.write(bytes([byte ^ 4]))
result = run_alate("cluster", "recover", "--dir", directory)
check_condition(result.returncode == 0, "`cluster recover` exits with 0", result.stdout)
cluster.start_machines("a")
time.sleep(2)
check_equal("length of the dataset", "5000",
            cluster.connect_client().evaluate_source("(length (dataset-ref 'prices))"))
