# A machine that never was a member of the catalog, and is in another's --join list, makes a new
# cluster when it starts with only its own address in --join after decommission and reset.
# case: severity=1
import time

from harness import IS_CONTROL, Cluster, check_equal, run_alate

cluster = Cluster("abcd", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices 'production)")
check_equal("exit status", 0, cluster.run_command("decommission", "d").returncode)
if not IS_CONTROL:
    cluster.start_machines("e")  # Its --join list has d.
stopped_group = cluster._groups["d"]
cluster.stop_machines("d")
run_alate("cluster", "reset", "--dir", cluster._directories["d"])
time.sleep(2)

cluster._groups = {"d": stopped_group}
cluster.start_machines("d")
check_equal("nodes and datasets of the new cluster", "((d0) ())",
            cluster.run_command("eval", "(list (nodes) (datasets))").stdout.strip())
