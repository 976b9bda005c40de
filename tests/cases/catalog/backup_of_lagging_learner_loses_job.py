# With two machines, the data of one that was drained and stopped restores every job and
# drop that was confirmed before the drain, also if its etcd was stalled.
# Those operations, or the drain, may instead fail.
# case: timeout=90 severity=1
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_condition, check_equal, pause_processes, run_alate


def try_operation(source: str) -> bool:
    output = client.evaluate_source(
        f"(guard (raised ((node-down-error? raised) 'node-down)) {source} 'ok)")
    check_condition(output == "ok" or output == "node-down" and not IS_CONTROL,
                    f"{source} returns, or raises node-down during the stall", output)
    return output == "ok"


cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
client.run_setup("(dataset-put! 'rate 0.031) (sleep 2)")
etcd_pids = [int(child) for thread in Path(f"/proc/{cluster.get_pids('b')[-1]}/task").iterdir()
             for child in (thread / "children").read_text().split()]
with pause_processes([] if IS_CONTROL else etcd_pids):
    is_submitted = try_operation("(job-submit 'report (lambda () (sleep 1000)))")
    is_dropped = try_operation("(dataset-drop! 'rate)")
    time.sleep(2)
    if cluster.run_command("drain", "b0", "--timeout", 20).returncode != 0:
        raise SystemExit(1 if IS_CONTROL else 0)
    cluster.stop_machines("b")
cluster.stop_machines("a")

check_equal("exit status of cluster recover", 0,
            run_alate("cluster", "recover", "--dir", cluster._directories["b"]).returncode)
cluster.start_machines("b")
check_equal("(jobs datasets)", f"(({'report' * is_submitted}) ({'' if is_dropped else 'rate'}))",
            cluster.connect_client().evaluate_source("(begin (sleep 3) (list (jobs) (datasets)))"))
