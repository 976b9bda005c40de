# OPS3 (docs/operations.md#stopping-a-node): SIGTERM does not wait for a job that only waits for the
# quorum before its first effect. The operator stops three machines in turn. The job moves to the
# last one, ends its map, and is about to open its output file. In the control, the job is still in
# its map at the last SIGTERM.
# case: severity=2 timeout=90
import signal
import time
from pathlib import Path

from harness import (IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, send_signal,
                     wait_until)

MAP_SECONDS = 600 if IS_CONTROL else 4
EXIT_TIMEOUT = 30
output_path = TEMPORARY_DIRECTORY / "report"
cluster = Cluster("abc")
cluster.connect_client().run_setup(f"""
  (define (price-book index)
    (do () ((= (length (nodes)) 1)) (sleep 0.1))
    (sleep {MAP_SECONDS})
    index)
  (job-submit 'eod (lambda ()
    (let ((prices (parallel-map price-book (iota 2))))
      (call-with-output-file "{output_path}" (lambda (port) (write prices port))))))""")


def terminate_machine(machine: str) -> None:
    pid = cluster.get_node_pid(f"{machine}0")
    send_signal([pid], signal.SIGTERM)
    has_exited = wait_until(lambda: not Path(f"/proc/{pid}/fd/0").exists(), EXIT_TIMEOUT)
    check_condition(not output_path.exists(), "a job without an effect", "its file exists")
    check_condition(has_exited, f"{machine}0 exits within {EXIT_TIMEOUT} s of SIGTERM",
                    [line for line in cluster.read_logs().splitlines() if "job eod" in line])
    cluster.stop_machines(machine)


terminate_machine("a")
terminate_machine("b")
time.sleep(8)
terminate_machine("c")
