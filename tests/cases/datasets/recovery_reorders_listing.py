# After `cluster recover` on a voter that missed the last puts, `datasets` lists the
# surviving names in the order of their first put, so that the last one is the latest version.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, run_alate


def recover_machine(machine: str, *options: str) -> None:
    result = run_alate("cluster", "recover", f"--dir={cluster._directories[machine]}", *options)
    check_condition(result.returncode == 0, f"machine {machine} is recovered", result.stdout)
    cluster.start_machines(machine)


cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (define (put-version version)
    (dataset-put! (list 'prices version) (make-f64vector 1000 (inexact version))))
  (for-each put-version '(6 7))""")
time.sleep(1)
if not IS_CONTROL:
    cluster.kill_machines("a")
client.run_setup("(for-each (lambda (version) (do () ((not (captured-error? (capture-error"
                 " (put-version version))))))) '(8 9 10 11))")
time.sleep(2)
cluster.kill_machines("abc" if IS_CONTROL else "bc")
time.sleep(1)  # The killed processes release the lock of their store.
recover_machine("a")
recover_machine("b", "--follow")
time.sleep(3)
listing = cluster.connect_client().evaluate_source("(map cadr (datasets '(prices)))")
versions = [int(word) for word in listing.strip("()").split()]
check_equal("listed versions", sorted(versions), versions)
