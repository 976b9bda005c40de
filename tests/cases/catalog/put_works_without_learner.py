# With two machines, a small put works after the crash of the learner's node, raises while its whole
# machine is down, and works after its restart, after a partition has ended, and after a learner
# that is cut off has been decommissioned. The control has no fault.
# case: timeout=120 severity=2
from harness import IS_CONTROL, Cluster, check_condition, check_equal, wait_until

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()


def put_dataset(name: str) -> str:
    return client.evaluate_source(f"(capture-error (dataset-put! '{name} 1) 'stored)")


if not IS_CONTROL:
    cluster.kill_node("b0")
    wait_until(lambda: client.evaluate_source("(nodes)") == "(a0)", 30)
check_equal("put after the crash of a node", "stored", put_dataset("node"))
if not IS_CONTROL:
    cluster.restart_node("b0")
    cluster.kill_machines("b")
    wait_until(lambda: client.evaluate_source("(nodes)") == "(a0)", 30)
    output = put_dataset("first")
    check_condition("alate decommission b" in output, "an error that names the remedy", output)
if not IS_CONTROL:
    cluster.start_machines("b")
    wait_until(lambda: client.evaluate_source("(nodes)") == "(a0 b0)", 30)
check_equal("put after a restart", "stored", put_dataset("second"))

with cluster.partition_hosts("" if IS_CONTROL else "b", "ax"):
    print(put_dataset("third"))
wait_until(lambda: put_dataset("third") == "stored", 20)
check_equal("put after a partition", "stored", put_dataset("third"))

with cluster.partition_hosts("" if IS_CONTROL else "b", "ax"):
    print(put_dataset("fourth"))
    result = cluster.run_command("decommission", "b", "--timeout", 40)
    check_equal(f"exit status of decommission ({result.stdout})", 0, result.returncode)
    wait_until(lambda: put_dataset("fourth") == "stored", 20)
    check_equal("put after the decommission", "stored", put_dataset("fourth"))
