# `alate kill` exits with 0 only if every server has answered, so that no matching process
# survives. A server that has been paused for a few seconds has not answered.
# case: severity=2
import contextlib
import time

from harness import IS_CONTROL, Cluster, check_condition, pause_processes

cluster = Cluster("a", node_count=3, has_namespaces=True)
cluster.connect_client("bob").run_setup("""
  (define (serve-calls) (recv (('call from _) (reply from 'alive) (serve-calls))))
  (call (spawn-daemon 'a2 (lambda () (register! 'service (self)) (serve-calls))) 'ping)""")
with contextlib.nullcontext() if IS_CONTROL else pause_processes([cluster.get_node_pid("a2")]):
    time.sleep(6)
    result = cluster.run_command("kill", "--user", "bob")
time.sleep(5)
state = cluster.connect_client().evaluate_source(
    "(run-on-node 'a2 (lambda () (if (whereis 'service) 'alive 'killed)))")
check_condition(result.returncode == 1 or state == "killed", "exit status 1, or a killed daemon",
                f"exit status {result.returncode} ({result.stdout.strip()}); the daemon is {state}")
