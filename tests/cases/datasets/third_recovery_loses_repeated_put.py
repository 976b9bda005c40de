# A dataset that was dropped and put again returns from a follower's marker, also if the recovered
# machine has missed a recovery. The control omits an unrelated earlier recovery.
# Promise: docs/storage.md#reconciliation, "Records that the catalog lacks are committed again,
# unless their name has since been dropped or used again".
# case: timeout=120 severity=1
from harness import IS_CONTROL, Cluster, check_equal, run_alate, wait_until

READ_SOURCE = "(map (lambda (name) (capture-error (length (dataset-ref name)))) '(prices rates))"

cluster = Cluster("abc", has_namespaces=True)


def recover_machines(machines: str) -> None:
    """Recovers on the first of `machines`. The others follow."""
    for machine in machines:
        result = run_alate("cluster", "recover", "--dir", cluster._directories[machine],
                           *([] if machine == machines[0] else ["--follow"]))
        check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
        cluster.start_machines(machine)


cluster.connect_client().run_setup("(dataset-put! 'first 1) (sleep 1)")
if not IS_CONTROL:
    cluster.stop_machines("cba")
    recover_machines("abc")
cluster.connect_client().run_setup(
    "(dataset-put! 'prices (iota 5000)) (dataset-drop! 'prices) (sleep 2)")
cluster.stop_machines("abc")
recover_machines("bc")
cluster.connect_client().run_setup(
    "(dataset-put! 'prices (iota 5000)) (dataset-put! 'rates (iota 6000)) (sleep 2)")
cluster.stop_machines("cb")
recover_machines("ac")
client = cluster.connect_client()
wait_until(lambda: client.evaluate_source(READ_SOURCE) == "(5000 6000)", 15)
check_equal("the lengths of the datasets", "(5000 6000)", client.evaluate_source(READ_SOURCE))
