# A member of a healthy cluster restarts through its former peers although its --join address, that
# of a decommissioned machine, now belongs to another cluster. The control leaves that machine off.
# case: timeout=90 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, run_alate

cluster = Cluster("ab", has_namespaces=True)  # b is started with --join a.
cluster.start_machines("cd")
cluster.connect_client().run_setup("(dataset-put! 'prices (iota 5000))")
check_equal("exit status of decommission", 0, cluster.run_command("decommission", "a").returncode)
cluster.drain_node("a0")
cluster.stop_machines("a")
run_alate("cluster", "reset", "--dir", cluster._directories["a"])
if not IS_CONTROL:
    groups, cluster._groups = cluster._groups, {}
    cluster.start_machines("a")  # Without --join, so it makes a new cluster.
    cluster._groups = groups
time.sleep(2)

result = run_alate("cluster", "restart", "b0", "--dir", cluster._directories["b"],
                   prefix=cluster._hosts["b"][1])
cluster._register_cleanup("b")
check_equal(f"exit status of the restart ({result.stdout.strip()})", 0, result.returncode)
