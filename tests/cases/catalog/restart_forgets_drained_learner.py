# With two machines, puts work while the learner is drained, stopped and powered off, also after
# the voter has restarted and resumed. The control omits the restart.
# case: timeout=120 severity=2
from harness import IS_CONTROL, Cluster, check_condition, wait_until

cluster = Cluster("ab", has_namespaces=True)
cluster.drain_node("b0")
cluster.stop_machines("b")
with cluster.partition_hosts("b", "axy"):
    cluster.connect_client().run_setup("(dataset-put! 'before-restart 1)")
    if not IS_CONTROL:
        cluster.stop_machines("a")
        cluster.start_machines("a")
        cluster.resume_catalog("b")
    client = cluster.connect_client()
    outputs = []

    def try_put() -> bool:
        outputs.append(client.evaluate_source("(capture-error (dataset-put! 'prices 2) 'stored)"))
        return outputs[-1] == "stored"

    check_condition(wait_until(try_put, 20), "a put succeeds within 20 s", outputs[-1])
