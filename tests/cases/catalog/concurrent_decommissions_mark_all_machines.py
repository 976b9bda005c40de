# `decommission` refuses the last machine that can hold the data, also if the commands for
# both machines of a cluster run at the same time. The cluster then still stores datasets.
# case: timeout=90 severity=2
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_equal, pause_processes

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(dataset-put! 'prices (iota 10000))")
etcd_pids = [int(child) for thread in Path(f"/proc/{cluster.get_pids('a')[-1]}/task").iterdir()
             for child in (thread / "children").read_text().split()]
with ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
    # The pause only aligns the first catalog reads of the two commands.
    with pause_processes(etcd_pids):
        results = pool.map(
            lambda machine: cluster.run_command("decommission", machine, "--timeout", 15), "ab")
        time.sleep(0.5)
    for result in results:
        print(result.stdout.strip())
check_equal("(length of the old dataset, result of a put)", "(10000 stored)",
            client.evaluate_source("""
  (list (capture-error (with-dataset 'prices length))
        (capture-error (dataset-put! 'rates (iota 20000)) 'stored))"""))
