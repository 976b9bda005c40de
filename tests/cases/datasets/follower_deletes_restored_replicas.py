# A dataset that was lost with three machines, and was put again in the recovered
# cluster, stays readable when a machine of the old cluster joins with `cluster recover --follow`.
# case: timeout=90 severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, run_alate


def recover_machine(machine: str, *options: str) -> None:
    result = run_alate("cluster", "recover", f"--dir={cluster._directories[machine]}", *options)
    check_condition(result.returncode == 0, f"machine {machine} is recovered", result.stdout)
    cluster.start_machines(machine)


cluster = Cluster("abcde", has_namespaces=True)
cluster.stop_machines("a")
cluster.connect_client().run_setup(f"""
  (do ((index 0 (+ index 1))) ((= index 100)) (dataset-put! (list 'rate index) index))
  (dataset-put! '{"other" if IS_CONTROL else "prices"} (make-f64vector 1000 2.0) '(c0 d0 e0))""")
time.sleep(2)
cluster.kill_machines("bcde")

time.sleep(1)  # The killed processes release the lock of their store.
recover_machine("a")
cluster.start_machines("cd", is_empty=True)
cluster.connect_client().run_setup("(dataset-put! 'prices (make-f64vector 1000 2.0))")
recover_machine("b", "--follow")
time.sleep(3)
check_equal("mean after machine b has joined", "2.0", cluster.connect_client().evaluate_source(
    "(capture-error (mean (dataset-ref 'prices)))"))
