# case: severity=2
"""Of three machines, one may be cut off just after another's router has been killed and replaced.
The router's catalog member is added again as a learner, so until its promotion a second fault
leaves no quorum. The control waits for the promotion."""

import signal
import time

from harness import IS_CONTROL, Cluster, check_condition, check_equal, pause_processes, send_signal


def wait_for_member_change(action: str, initial_count: int) -> None:
    deadline = time.monotonic() + 20
    while cluster.read_logs().count(f"action={action}") == initial_count:
        check_condition(time.monotonic() < deadline, f"the change {action}", "none within 20 s")
        time.sleep(0.005)


cluster = Cluster("abc")
client = cluster.connect_client()
client.run_setup("(dataset-put! 'before 1)")
action = "promote" if IS_CONTROL else "remove"
initial_count = cluster.read_logs().count(f"action={action}")
paused_pids = cluster.get_pids("c")
send_signal(cluster.get_pids("b")[-1:], signal.SIGKILL)
wait_for_member_change(action, initial_count)
with pause_processes(paused_pids):
    check_equal("the put", "stored", client.evaluate_source("""
      (let retry ((count 3))
        (let ((result (capture-error (dataset-put! 'after 2) 'stored)))
          (if (and (captured-error? result) (> count 1)) (retry (- count 1)) result)))"""))
