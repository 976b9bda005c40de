# OPS3, MIG7 (docs/operations.md#stopping-a-node): new jobs do not prolong the drain of a SIGTERM. A
# client submits a job each second, which writes a file and runs for 3 s. The only machine gets
# SIGTERM, and must exit. In the control, the client stops at the signal.
# case: severity=2 timeout=90
import signal
import time
from pathlib import Path

from harness import (IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, send_signal,
                     wait_until)

EXIT_TIMEOUT = 40
cluster = Cluster("a")
client = cluster.connect_client()
client.run_setup(f"""
  (define (write-report index)
    (call-with-output-file (format "{TEMPORARY_DIRECTORY}/report-~a" index)
      (lambda (port) (sleep 3) (write index port))))
  (define submitter
    (spawn (lambda ()
      (do ((index 0 (+ index 1))) (#f)
        (capture-error (job-submit (list 'report index) (lambda () (write-report index))))
        (sleep 1)))))""")
time.sleep(2)
if IS_CONTROL:
    client.run_setup("(kill submitter)")
pid = cluster.get_node_pid("a0")
send_signal([pid], signal.SIGTERM)
has_exited = wait_until(lambda: not Path(f"/proc/{pid}/fd/0").exists(), EXIT_TIMEOUT)
report_count = len(list(TEMPORARY_DIRECTORY.glob("report-*")))
check_condition(has_exited, f"an exit within {EXIT_TIMEOUT} s of SIGTERM",
                f"a0 still runs, and has begun {report_count} jobs")
