# Two clusters that were recovered independently drop and put the same names. After their merge, a
# put counts only if it followed the drop in its own cluster's history, whatever the clocks said.
# Each other name stays dropped and is logged, and a repeated put restores it. In the control, only
# one cluster uses the names.
# Promise: docs/storage.md#reconciliation.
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


cluster.connect_client().run_setup("""(dataset-put! 'prices 1) (dataset-put! 'rates 2)
                                      (dataset-put! 'curve 3) (dataset-drop! 'curve) (sleep 1)""")
cluster.stop_machines("cba")
recover_machine("a")
run_on_machine("a", "(dataset-drop! 'rates)")
recover_machine("b")
# The other puts give the later ones higher revisions than any in the cluster of a.
run_on_machine("b", """(for-each (lambda (index) (dataset-put! index 0)) (iota 200))
    (dataset-put! 'curve 3) (dataset-drop! 'curve) (dataset-put! 'curve 3)""" + (
    "" if IS_CONTROL else """(dataset-drop! 'prices) (dataset-put! 'prices 1)
                             (dataset-drop! 'rates) (dataset-put! 'rates 2)"""))
cluster.start_machines("a")
run_on_machine("a", "(dataset-drop! 'prices)")
recover_machine("a")
recover_machine("b", "--follow")
client = cluster.connect_client()
check_equal("the dataset that was put after a common drop has returned", True, wait_until(
    lambda: client.evaluate_source("(capture-error (+ (dataset-ref 'curve) (dataset-ref 199)))")
    == "3", 20))
check_equal("the datasets that one cluster dropped", "(dropped dropped)", client.evaluate_source(
    "(sleep 3) (map (lambda (name) (guard (_ (#t 'dropped)) (dataset-ref name))) '(prices rates))"))
conflicts = [line for line in cluster.read_logs().splitlines()
             if "dataset_put_conflicts_with_drop" in line]
check_equal("the logged conflicts", [] if IS_CONTROL else ["prices", "rates"],
            [name for name in ("curve", "prices", "rates") if name in " ".join(conflicts)])
check_equal("the dataset after a repeated put", "2",
            client.evaluate_source("(begin (dataset-put! 'rates 2) (dataset-ref 'rates))"))
