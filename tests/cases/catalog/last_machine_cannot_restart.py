# A machine with stored data restarts with its usual --join after the other machine has been
# decommissioned. The control only drains and stops the other machine.
# case: timeout=90 severity=2
import time

from harness import IS_CONTROL, Cluster, check_equal, run_alate

cluster = Cluster("ab", has_namespaces=True)
join_address = cluster._get_addresses("a")
cluster.connect_client().run_setup("(dataset-put! 'prices (iota 5000))")
if not IS_CONTROL:
    result = cluster.run_command("decommission", "a")
    check_equal(f"exit status of decommission ({result.stdout})", 0, result.returncode)
cluster.drain_node("a0")
cluster.stop_machines("a")
time.sleep(3)

# `cluster restart` uses the options of the last `cluster start`.
result = run_alate("cluster", "restart", "b0", "--dir", cluster._directories["b"],
                   prefix=cluster._hosts["b"][1])
cluster._register_cleanup("b")
check_equal(f"exit status of the restart with --join {join_address} ({result.stdout.strip()})", 0,
            result.returncode)
check_equal("length of the dataset", "5000",
            cluster.connect_client().evaluate_source("(with-dataset 'prices length)"))
