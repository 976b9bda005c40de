# `cluster recover` restores the corrupt record of a dataset from the commit markers, also if the
# dataset was once dropped and put again. The control omits the drop.
# case: timeout=90 severity=1
from harness import IS_CONTROL, Cluster, check_condition, check_equal, run_alate, wait_until

USER = "Q" * 16
READ_SOURCE = "(capture-error (with-dataset 'prices length))"

cluster = Cluster("a", has_namespaces=True)
if not IS_CONTROL:
    # Another user, so that the corruption of USER affects the record and not the tombstone.
    cluster.connect_client().run_setup(
        "(dataset-put! 'prices (iota 5000)) (dataset-drop! 'prices)")
cluster.connect_client(USER).run_setup("(dataset-put! 'prices (iota 5000)) (sleep 2)")
cluster.stop_machines("a")

directory = cluster._directories["a"]
database_path = directory / "data/etcd/member/snap/db"
database_path.write_bytes(database_path.read_bytes().replace(USER.encode(), b"Q" * 15 + b"R"))
result = run_alate("cluster", "recover", "--dir", directory)
check_condition(result.returncode == 0 and "restored from the commit markers" in result.stdout,
                "recover removes the corrupt record", result.stdout)

cluster.start_machines("a")
client = cluster.connect_client(USER)
wait_until(lambda: client.evaluate_source(READ_SOURCE) == "5000", 40)
replica_count = len(list((directory / "data/files/replicas").iterdir()))
check_equal("(length, replica count)", ("5000", 1),
            (client.evaluate_source(READ_SOURCE), replica_count))
