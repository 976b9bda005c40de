# A put that has returned survives a power loss on a file system where, as POSIX allows, the
# name of a new file is durable only once its directory has been synced.
# case: severity=1

from fault_disk import FaultDisk
import harness


cluster = harness.Cluster("")
disk = FaultDisk(cluster, "a")
cluster.start_machines("a")
cluster.connect_client().run_setup("(dataset-put! 'rate 42)")
disk.cut_power(keeps_unsynced_names=harness.IS_CONTROL)

cluster.start_machines("a")
client = cluster.connect_client()
READ_SOURCE = "(capture-error (cons (datasets) (dataset-ref 'rate)))"
harness.wait_until(lambda: "error" not in client.evaluate_source(READ_SOURCE), 10)
harness.check_equal("names and value", "((rate) . 42)", client.evaluate_source(READ_SOURCE))
