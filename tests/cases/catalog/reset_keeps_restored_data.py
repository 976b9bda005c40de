# `cluster reset` deletes a stopped machine's data or fails, also if DIR has only the restored
# copy of DIR/data that operations.md describes. It does not exit with 0 and leave the old cluster.
# case: severity=3
import shutil

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, run_alate

cluster = Cluster("a", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices 42)")
cluster.stop_machines("a")
if not IS_CONTROL:
    shutil.copytree(cluster._directories["a"] / "data", TEMPORARY_DIRECTORY / "restored" / "data")
    cluster._directories["a"] = TEMPORARY_DIRECTORY / "restored"
result = run_alate("cluster", "reset", "--dir", cluster._directories["a"])
print(result.stdout.strip())
if result.returncode == 0:
    cluster.start_machines("a")
    check_equal("datasets after the reset", "()",
                cluster.connect_client().evaluate_source("(datasets)"))
