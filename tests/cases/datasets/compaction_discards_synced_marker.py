# With two machines, a put that only a commit marker confirms on the learner survives the loss of
# the voter, a compaction of the markers, and a crash of the learner. The control crashes the
# learner before the compaction.
# Promise: docs/storage.md#a-put, the other machine has the record of every put on disk.
# case: timeout=120 severity=1
import signal
import time
from pathlib import Path

from harness import (IS_CONTROL, Cluster, check_equal, pause_processes, run_alate, send_signal,
                     wait_until)

PUT_COUNT = 400  # A compaction needs over 256 segments.
COUNT_SOURCE = "(length (datasets))"

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
directory = cluster._directories["b"]
router_pid = cluster.get_pids("b")[-1]
voter_pids = cluster.get_pids("a")
etcd_pids = [int(child) for thread in Path(f"/proc/{router_pid}/task").iterdir()
             for child in (thread / "children").read_text().split()]
time.sleep(2)
with pause_processes(etcd_pids):
    client.run_setup(f"(for-each (lambda (index) (dataset-put! index index)) (iota {PUT_COUNT}))")
    send_signal([router_pid, *voter_pids], signal.SIGKILL)
del cluster._groups["a"]
if not IS_CONTROL:
    wait_until(lambda: len(list(directory.glob("data/files/**/markers/*"))) < 50, 35)
time.sleep(2)
cluster.kill_machines("b")
cluster.wait_for_exit("b")
check_equal("exit status of cluster recover", 0,
            run_alate("cluster", "recover", "--dir", directory).returncode)
cluster.start_machines("b")
client = cluster.connect_client()
wait_until(lambda: client.evaluate_source(COUNT_SOURCE) == str(PUT_COUNT), 10)
check_equal("the number of datasets", str(PUT_COUNT), client.evaluate_source(COUNT_SOURCE))
