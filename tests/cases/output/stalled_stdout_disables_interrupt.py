# Ctrl-C kills every process of the evaluation. If stderr is a terminal and the reader of stdout is
# behind, as in `alate run FILE | less`, the progress bar of a map must not block the thread that
# handles the interrupt. In the control, the program prints nothing.
# case: severity=2
import os
import pty
import signal
import subprocess
import time

from harness import ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, check_equal, wait_until, write_file

heartbeat_path = TEMPORARY_DIRECTORY / "heartbeat"
program_path = write_file("report.scm", f"""
(parallel-map (lambda (index)
                (when (= index 0)
                  (sleep 0.5)
                  (display (make-string {0 if IS_CONTROL else 100000} #\\x)))
                (let loop ()
                  (call-with-output-file "{heartbeat_path}" newline)
                  (sleep 0.1)
                  (loop)))
              '(0 1))""")
terminal, terminal_input = pty.openpty()
client = subprocess.Popen([ALATE, "run", "--nodes=2", "--threads=1", str(program_path)],
                          stdout=subprocess.PIPE, stderr=terminal_input,
                          env={**os.environ, "TERM": "xterm"})
try:
    check_equal("the tasks have started", True, wait_until(heartbeat_path.exists, 60))
    time.sleep(3)  # The bar appears after 1 s.
    client.send_signal(signal.SIGINT)
    check_equal("the tasks have ended within 15 s", True,
                wait_until(lambda: time.time() - heartbeat_path.stat().st_mtime > 3, 15))
finally:
    client.kill()
