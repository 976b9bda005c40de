# A machine that returns with a disk from the time when it was the only one confirms no second value
# for a name, also if it has no --join and no other machine reaches it. In the control, its --join
# names the others.
# case: timeout=90 severity=1
import shutil

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal

cluster = Cluster("a", has_namespaces=True)
data_directory = cluster._directories["a"] / "data"
cluster.stop_machines("a")
shutil.copytree(data_directory, TEMPORARY_DIRECTORY / "snapshot")
cluster.start_machines("abc")
cluster.connect_client().run_setup("(dataset-put! 'rate 1)")
cluster.stop_machines("a")
shutil.rmtree(data_directory)
(TEMPORARY_DIRECTORY / "snapshot").rename(data_directory)
with cluster.partition_hosts("ax", "bc"):
    groups, cluster._groups = cluster._groups, {}  # start_machines() would join these.
    cluster.start_machines(
        "a", options=["--join", cluster._get_addresses("abc")] if IS_CONTROL else [])
    cluster._groups.update(groups)
    output = cluster.connect_client().evaluate_source(
        "(captured-error? (capture-error (dataset-put! 'rate 2)))")
check_equal("whether the put of another value raises", "#t", output)
