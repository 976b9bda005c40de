# A machine that was decommissioned while lost, and is then repaired and started with its data, is
# shown as decommissioned, or stores files again. Otherwise its backup is empty although
# the status meets the guide's condition. The control resets it first.
# case: timeout=90 severity=3
import time

from harness import IS_CONTROL, Cluster, check_equal, run_alate, wait_until

cluster = Cluster("abc")
cluster.connect_client().run_setup("(dataset-put! 'prices (iota 5000))")
cluster.kill_machines("c")
time.sleep(5)
check_equal("exit status of decommission", 0, cluster.run_command("decommission", "c").returncode)
if IS_CONTROL:
    run_alate("cluster", "reset", "--dir", cluster._directories["c"])
cluster.start_machines("c")


def is_storing_or_marked() -> bool:
    storage = cluster._groups["c"].get_status()["storage"]
    status = run_alate("cluster", "status", "--dir", cluster._directories["c"]).stdout
    return "decommissioned" in status or (storage is not None and storage["stored_bytes"] > 0)


check_equal("c stores the file, or its status says that it is decommissioned", True,
            wait_until(is_storing_or_marked, 30))
