# With two machines, a large put works while one is drained and stopped, and gets its second replica
# when that machine returns. It raises while the machine is cut off. The control omits the stop.
# case: timeout=120 severity=2
from harness import IS_CONTROL, Cluster, check_equal, wait_until

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
if not IS_CONTROL:
    cluster.drain_node("b0")
    cluster.stop_machines("b")
client.run_setup("(dataset-put! 'first (iota 3000))")
if not IS_CONTROL:
    cluster.start_machines("b")
check_equal("whether b has a replica", True, wait_until(
    lambda: any(cluster._directories["b"].glob("data/files/replicas/*")), 45))
with cluster.partition_hosts("b", "ax"):
    check_equal("whether a put raises in a partition", "#t", client.evaluate_source(
        "(captured-error? (capture-error (dataset-put! 'second (iota 3000))))"))
