# `decommission` of a running machine moves its vote while the catalog has a quorum, also if
# another voter is down. The command may instead report why the vote cannot move.
# case: timeout=120 severity=3
import time

from harness import IS_CONTROL, Cluster, check_condition

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices (iota 10000))")
cluster.kill_machines("" if IS_CONTROL else "c")
time.sleep(6)
result = cluster.run_command("decommission", "b", "--timeout", 80)
check_condition(result.returncode == 0 or "The move continues" not in result.stdout,
                "decommission ends within 80 s", result.stdout)
