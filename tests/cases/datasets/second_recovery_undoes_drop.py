# A follower that has skipped a recovery does not restore a dataset that was dropped between the two
# recoveries. The control has one recovery.
# case: timeout=120 severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, run_alate

cluster = Cluster("abc", has_namespaces=True)


def recover_machine(machine: str, *options: str) -> None:
    result = run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)
    check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)
    cluster.start_machines(machine)


cluster.connect_client().run_setup("(dataset-put! 'prices 1) (sleep 1)")
cluster.stop_machines("a")
cluster.connect_client().run_setup("""
  (for-each (lambda (index) (dataset-put! index index)) (iota 100))
  (dataset-drop! 'prices) (dataset-put! 'prices 1) (sleep 2)""")
cluster.stop_machines("bc")

recover_machine("a")
cluster.connect_client().run_setup("(dataset-drop! 'prices) (sleep 2)")
if not IS_CONTROL:
    cluster.stop_machines("a")
    recover_machine("a")
recover_machine("b", "--follow")
time.sleep(3)
check_equal("the dropped dataset", "error", cluster.connect_client().evaluate_source(
    "(guard (raised ((dataset-error? raised) 'error)) (dataset-ref 'prices))"))
