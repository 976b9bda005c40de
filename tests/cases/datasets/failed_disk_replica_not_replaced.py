# If a replica is missing from a store that cannot write it again, the file is copied to
# the fourth machine, so that it is on three machines again.
# case: timeout=170 severity=2
import shutil

from harness import IS_CONTROL, Cluster, check_condition, wait_until

cluster = Cluster("abcd", has_namespaces=True)


def list_replica_machines() -> list[str]:
    return [machine for machine in "abcd"
            if any(cluster._directories[machine].glob("data/files/replicas/*"))]


cluster.connect_client().run_setup("(dataset-put! 'prices (make-f64vector 10000 2.0) '(a0 b0 c0))")
check_condition(wait_until(lambda: len(list_replica_machines()) == 3, 15), "three replicas",
                list_replica_machines())
replica_directory = cluster._directories[list_replica_machines()[-1]] / "data/files/replicas"
shutil.rmtree(replica_directory)
if not IS_CONTROL:
    # Every read and write of a replica now fails, as on a broken disk.
    replica_directory.touch()
check_condition(wait_until(lambda: len(list_replica_machines()) == 3, 135),
                "replicas on three machines within 135 s", list_replica_machines())
