# If DIR/data is a symbolic link to a data disk, `cluster reset` deletes the data there and keeps
# the link, or fails. The control has an ordinary directory.
# case: severity=3
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, run_alate

cluster = Cluster("a")
cluster.connect_client().run_setup("(dataset-put! 'positions (iota 10000))")
cluster.stop_machines("a")
data_path = target_path = cluster._directories["a"] / "data"
if not IS_CONTROL:
    target_path = data_path.rename(TEMPORARY_DIRECTORY / "data_disk")
    data_path.symlink_to(target_path)
cluster.start_machines("a")
check_equal("length", "10000",
            cluster.connect_client().evaluate_source("(with-dataset 'positions length)"))
cluster.stop_machines("a")

result = run_alate("cluster", "reset", "--dir", data_path.parent)
print(result.stdout)
if result.returncode == 0:
    check_equal("(replica count, DIR/data is a link)", (0, not IS_CONTROL),
                (len(list(target_path.glob("**/replicas/*"))), data_path.is_symlink()))
