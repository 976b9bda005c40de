# A server that missed a drop in a partition longer than etcd's history does not serve the
# dataset once it reaches the catalog again. The compaction stands for 11 minutes of partition.
# case: severity=1
import json
import signal
import subprocess
import time
from pathlib import Path

from harness import ALATE, IS_CONTROL, Cluster, check_equal, send_signal


def run_etcdctl(*arguments: str) -> bytes:
    return subprocess.check_output(
        [Path(ALATE).with_name("alate-etcdctl"), "--endpoints=unix://client:0", *arguments],
        cwd=cluster._directories["a"] / "sockets")


cluster = Cluster("abc", node_count=2, has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'rate 0.031 '(c1))")
time.sleep(1)
with cluster.partition_hosts("c", "abx"):
    time.sleep(6)
    cluster.connect_client().run_setup("(dataset-drop! 'rate) (dataset-put! 'other 1)")
    if not IS_CONTROL:
        revision = json.loads(run_etcdctl("get", "probe", "--write-out=json"))["header"]["revision"]
        run_etcdctl("compact", str(revision))
    # The gateway of machine c must resume its watch on another voter, before its own has caught up.
    router_tasks = Path(f"/proc/{cluster._groups['c'].get_pids()['router']}/task")
    etcd_pids = [int(pid) for path in router_tasks.glob("*/children")
                 for pid in path.read_text().split()]
    send_signal(etcd_pids, signal.SIGSTOP)
time.sleep(5)
send_signal(etcd_pids, signal.SIGCONT)
time.sleep(15)
check_equal("(datasets) and (dataset-ref 'rate) on node c0", "((other) raised)",
            cluster.connect_client().evaluate_source("""
  (run-on-node 'c0 (lambda ()
                     (list (datasets) (guard (raised (#t 'raised)) (dataset-ref 'rate)))))"""))
