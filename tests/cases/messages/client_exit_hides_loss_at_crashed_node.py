# A program sends a message and ends. The receiver's node crashes before it has read the message.
# The program must say that the message may be lost, and exit with status 1.
# case: severity=1
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, send_signal,
                     wait_until)

cluster = Cluster("ab", node_count=2)
observer = cluster.connect_client(host="y")
output_path = TEMPORARY_DIRECTORY / "received"
observer.run_setup(f"""
  (spawn-daemon 'b1 (lambda () (register! 'ledger (self)) (recv)
                               (close-port (open-output-file "{output_path}"))))
  (sleep 0.2)""")
program = ThreadPoolExecutor().submit(cluster.run_command, "eval", """
  (let ((ledger (whereis 'ledger 'b1)))
    (close-port (open-output-file "ready"))
    (do () ((file-exists? "paused")) (sleep 0.01))
    (send ledger 'entry))""")
wait_until((TEMPORARY_DIRECTORY / "ready").exists, 10)
node_pid = cluster.get_node_pid("b1")
send_signal([node_pid], signal.SIGSTOP)
(TEMPORARY_DIRECTORY / "paused").touch()
time.sleep(0.5)
send_signal([node_pid], signal.SIGCONT if IS_CONTROL else signal.SIGKILL)
result = program.result()
check_condition(result.returncode == 1 or wait_until(output_path.exists, 2),
                "a delivered message or exit status 1",
                f"no delivery; exit status {result.returncode}, output {result.stdout!r}")
