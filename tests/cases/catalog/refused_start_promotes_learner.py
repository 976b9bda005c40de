# With two machines the catalog works without the learner, also after the start of a
# third machine has been refused because its node's name is live.
# case: severity=2
import time

from harness import IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, run_alate

cluster = Cluster("ab", has_namespaces=True)
time.sleep(2)
if not IS_CONTROL:
    address, prefix = cluster._hosts["y"]
    result = run_alate("cluster", "start", "--nodes=1", "--name-prefix=b", "--machine=c",
                       f"--dir={TEMPORARY_DIRECTORY / 'c'}", f"--listen-host={address}",
                       f"--join={cluster._get_addresses('a')}", prefix=prefix)
    check_equal("exit status of the start with a live name", 1, result.returncode)
time.sleep(3)
print(cluster._groups["a"].get_status()["catalog"]["members"])
cluster.stop_machines("b")
check_equal("result of a put", "stored", cluster.connect_client().evaluate_source(
    "(capture-error (dataset-put! 'answer 42) 'stored)"))
