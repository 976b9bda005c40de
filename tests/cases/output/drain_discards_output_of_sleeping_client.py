# Console output for a sleeping client appears afterwards, or is reported as
# dropped, also if its node was drained and stopped meanwhile.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster("abc", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("""
  (spawn 'c0 (lambda ()
               (do ((index 0 (+ index 1))) ((= index 12))
                 (sleep 1)
                 (display (format "~a~%" index)))))
  (sleep 0.5)""")
with pause_processes([client.process.pid]):
    time.sleep(9)
    if not IS_CONTROL and cluster.run_command("drain", "c0", "--timeout=5").returncode == 0:
        cluster.stop_machines("c")
lines = client.evaluate_source("(sleep 10)").splitlines()
expected_lines = [str(index) for index in range(12)]
check_condition(lines == expected_lines or any("dropped" in line for line in lines),
                expected_lines, lines)
