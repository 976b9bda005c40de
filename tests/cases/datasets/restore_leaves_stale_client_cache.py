# After the only machine has restarted from a backup, a client that stayed connected
# reads the same value of a name as every other client, or gets an error.
# case: severity=1
import shutil
import time

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, run_alate

cluster = Cluster("a", has_namespaces=True)
data_path, backup_path = cluster._directories["a"] / "data", TEMPORARY_DIRECTORY / "backup"
cluster.stop_machines("a")
shutil.copytree(data_path, backup_path)
cluster.start_machines("a")
client = cluster.connect_client()
client.run_setup("""
  (for-each (lambda (index) (dataset-put! index index)) (iota 50))
  (dataset-put! 'prices 'old)
  (dataset-ref 'prices)""")

cluster.stop_machines("a")
shutil.rmtree(data_path)
shutil.copytree(backup_path, data_path)
if IS_CONTROL:
    run_alate("cluster", "recover", "--dir", data_path.parent)
cluster.start_machines("a")
cluster.connect_client().run_setup("(dataset-put! 'prices 'new)")
for _ in range(4):
    time.sleep(3)
    value = client.evaluate_source("(capture-error (dataset-ref 'prices))")
check_condition(value != "old", "new or an error, 12 s after the put", value)
