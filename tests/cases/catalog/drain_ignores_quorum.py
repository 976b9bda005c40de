# `alate drain` exits with 0 only once the node can be switched off. While one of three
# voters is down, the drain of a second one fails, or the catalog keeps working after that one
# stops.
# case: severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal

cluster = Cluster("abc", has_namespaces=True)
if not IS_CONTROL:
    cluster.kill_machines("c")
time.sleep(6)
if cluster.run_command("drain", "b0", "--timeout", 10).returncode == 0:
    cluster.stop_machines("b")
check_equal("result of a job", "42", cluster.connect_client().evaluate_source(
    "(capture-error (job-result (job-submit 'answer (lambda () 42))))"))
