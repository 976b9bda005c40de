# JOB5, OPS3: after SIGTERM the drain waits for a job with an effect, also with --drain-timeout=600
# on the only machine. The control omits the option.
# case: severity=2 timeout=60
import signal
import time
from pathlib import Path

from harness import (IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, check_equal,
                     send_signal, wait_until)

output_path = TEMPORARY_DIRECTORY / "report"
cluster = Cluster("")
cluster.start_machines("a", options=[] if IS_CONTROL else ["--drain-timeout=600"])
cluster.connect_client().run_setup(f"""
  (job-submit 'eod (lambda () (call-with-output-file "{output_path}"
                                (lambda (port) (sleep 5) (write 'prices port) 'complete))))""")
check_condition(wait_until(output_path.exists, 10), "a job with an effect", "none")
pid = cluster.get_node_pid("a0")
start_time = time.monotonic()
send_signal([pid], signal.SIGTERM)
wait_until(lambda: not Path(f"/proc/{pid}/fd/0").exists(), 30)
exit_seconds = time.monotonic() - start_time
cluster.restart_node("a0")
check_equal(f"the result after a drain of {exit_seconds:.1f} s", "complete",
            cluster.connect_client().evaluate_source("(capture-error (job-result 'eod))"))
