# With two machines, a put that returns while the learner's etcd is stalled survives the loss of
# the voter's disk.
# case: timeout=90 severity=1
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_equal, pause_processes, run_alate, wait_until

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
etcd_pids = [int(child) for thread in Path(f"/proc/{cluster.get_pids('b')[-1]}/task").iterdir()
             for child in (thread / "children").read_text().split()]
with pause_processes([] if IS_CONTROL else etcd_pids):
    client.run_setup("(for-each (lambda (index) (dataset-put! index index)) (iota 20))")
    cluster.kill_machines("ab")

cluster.wait_for_exit("b")
check_equal("exit status of cluster recover", 0,
            run_alate("cluster", "recover", "--dir", cluster._directories["b"]).returncode)
cluster.start_machines("b")
client = cluster.connect_client()
wait_until(lambda: client.evaluate_source("(length (datasets))") == "20", 20)
check_equal("sum of the datasets", "190",
            client.evaluate_source("(apply + (map dataset-ref (iota 20)))"))
