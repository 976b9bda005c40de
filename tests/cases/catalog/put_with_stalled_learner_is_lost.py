# With two machines, a put that returns while the learner's etcd is stalled survives the loss of
# the voter's disk. It may raise instead.
# case: timeout=90 severity=1
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_equal, pause_processes, run_alate, wait_until

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
etcd_pids = [int(child) for thread in Path(f"/proc/{cluster.get_pids('b')[-1]}/task").iterdir()
             for child in (thread / "children").read_text().split()]
client.run_setup("(for-each (lambda (index) (dataset-put! index index)) (iota 20))")
with pause_processes([] if IS_CONTROL else etcd_pids):
    names = [*range(20), *(name for name in range(20, 22) if "stored" == client.evaluate_source(
        f"(capture-error (dataset-put! {name} {name}) 'stored)"))]
    cluster.kill_machines("ab")
if IS_CONTROL:
    check_equal("the number of puts that returned", 22, len(names))

cluster.wait_for_exit("b")
check_equal("exit status of cluster recover", 0,
            run_alate("cluster", "recover", "--dir", cluster._directories["b"]).returncode)
cluster.start_machines("b")
client = cluster.connect_client()
wait_until(lambda: client.evaluate_source("(length (datasets))") == str(len(names)), 20)
check_equal("sum of the datasets", str(sum(names)), client.evaluate_source(
    f"(apply + (map dataset-ref '({' '.join(map(str, names))})))"))
