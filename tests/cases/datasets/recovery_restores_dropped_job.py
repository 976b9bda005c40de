# A job whose drop is in the recovered catalog stays dropped when a machine that missed
# the drop joins with `cluster recover --follow`.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, run_alate


def recover_machine(machine: str, *options: str) -> None:
    result = run_alate("cluster", "recover", f"--dir={cluster._directories[machine]}", *options)
    check_condition(result.returncode == 0, f"machine {machine} is recovered", result.stdout)
    cluster.start_machines(machine)


def check_job_is_dropped(description: str) -> None:
    check_equal(f"(jobs), and whether job-result raises, {description}", "(() #t)",
                cluster.connect_client().evaluate_source(
                    "(list (jobs) (captured-error? (capture-error (job-result 'report))))"))


cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(job-result (job-submit 'report (lambda () 42)))")
time.sleep(2)
if not IS_CONTROL:
    cluster.stop_machines("b")
cluster.connect_client().run_setup("(job-drop! 'report)")
time.sleep(2)
cluster.kill_machines("abc" if IS_CONTROL else "ac")
time.sleep(1)  # The killed processes release the lock of their store.
recover_machine("a")
check_job_is_dropped("after the recovery")
recover_machine("b", "--follow")
time.sleep(3)
check_job_is_dropped("after machine b has joined")
