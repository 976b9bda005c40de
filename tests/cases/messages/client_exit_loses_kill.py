# A program kills a daemon during a 6 s outage and ends. Either the daemon is killed, or the program
# reports the failure and exits with status 1, as it does for a message that may have been lost.
# case: severity=3
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, wait_until

cluster = Cluster("ab", has_namespaces=True)
observer = cluster.connect_client(host="y")
observer.run_setup("(spawn-daemon 'a0 (lambda () (register! 'feed (self)) (recv))) (sleep 0.2)")
program = ThreadPoolExecutor().submit(cluster.run_command, "eval", """
  (let ((feed (whereis 'feed 'a0)))
    (close-port (open-output-file "ready"))
    (sleep 1.5)
    (kill feed))""")
wait_until((TEMPORARY_DIRECTORY / "ready").exists, 10)
with contextlib.nullcontext() if IS_CONTROL else cluster.partition_hosts("x", "a"):
    time.sleep(6)
result = program.result()
is_killed = wait_until(lambda: observer.evaluate_source("(whereis 'feed 'a0)") == "#f", 5)
check_condition(is_killed or result.returncode == 1, "a killed daemon or exit status 1",
                f"the daemon runs; exit status {result.returncode}, output {result.stdout!r}")
