# A program replies to a daemon during a 6 s outage, and ends. Either the reply arrives, or the
# program says that it may be lost and exits with status 1.
# case: severity=3
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, wait_until

cluster = Cluster("ab", has_namespaces=True)
output_path = TEMPORARY_DIRECTORY / "reply"
program = ThreadPoolExecutor().submit(cluster.run_command, "eval", f"""
  (let ((client (self)))
    (spawn-daemon 'a0 (lambda ()
      (let ((answer (call client 'approve?)))
        (call-with-output-file "{output_path}" (lambda (port) (write answer port))))))
    (recv (('call from _)
           (close-port (open-output-file "ready"))
           (sleep 1.5)
           (reply from 'approved))))""")
wait_until((TEMPORARY_DIRECTORY / "ready").exists, 10)
with contextlib.nullcontext() if IS_CONTROL else cluster.partition_hosts("x", "ab"):
    time.sleep(6)
result = program.result()
check_condition(result.returncode == 1 or wait_until(output_path.exists, 3),
                "a delivered reply or exit status 1",
                f"no delivery; exit status {result.returncode}, output {result.stdout!r}")
