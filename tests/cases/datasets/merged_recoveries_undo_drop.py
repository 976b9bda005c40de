# Two clusters that were recovered independently drop and put the same names. After their merge,
# the later operation on each name counts. In the control, only one cluster uses the names.
# Promise: docs/storage.md#reconciliation, "Records that the catalog lacks are committed again,
# unless their name has since been dropped or used again".
# case: timeout=150 severity=1
from harness import IS_CONTROL, Cluster, check_equal, run_alate, wait_until

cluster = Cluster("abc", has_namespaces=True)


def recover_machine(machine: str, *options: str) -> None:
    result = run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)
    check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
    cluster.start_machines(machine)


def run_on_machine(machine: str, source: str) -> None:
    cluster.connect_client().run_setup(f"{source} (sleep 2)")
    cluster.stop_machines(machine)


cluster.connect_client().run_setup("(dataset-put! 'prices 1) (dataset-put! 'rates 2) (sleep 1)")
cluster.stop_machines("cba")
recover_machine("a")
run_on_machine("a", "(dataset-drop! 'rates)" + ("(dataset-put! 'rates 2)" if IS_CONTROL else ""))
recover_machine("b")
# The other puts give the later ones higher revisions than any in the cluster of a.
run_on_machine("b", "(for-each (lambda (index) (dataset-put! index 0)) (iota 200))" + (
    "" if IS_CONTROL else """(dataset-drop! 'prices) (dataset-put! 'prices 1)
                             (dataset-drop! 'rates) (dataset-put! 'rates 2)"""))
cluster.start_machines("a")
run_on_machine("a", "(dataset-drop! 'prices)")
recover_machine("a")
recover_machine("b", "--follow")
client = cluster.connect_client()
check_equal("the dataset that was put last has returned", True, wait_until(
    lambda: client.evaluate_source("(capture-error (+ (dataset-ref 'rates) (dataset-ref 199)))")
    == "2", 20))
check_equal("the dataset that was dropped last", "dropped", client.evaluate_source(
    "(sleep 3) (guard (_ (#t 'dropped)) (dataset-ref 'prices))"))
