# `alate cluster defragment` shrinks the catalog of each machine in turn, also that of the learner
# of two machines, and loses nothing. It refuses a machine that runs or has crashed. The control has
# three voters.
# case: timeout=120 severity=3
import json
import subprocess
from pathlib import Path

from harness import ALATE, IS_CONTROL, Cluster, check_condition, check_equal, run_alate

MACHINES = "abc" if IS_CONTROL else "ab"
cluster = Cluster(MACHINES, has_namespaces=True)


def run_etcdctl(*arguments: str) -> str:
    return subprocess.run(
        [Path(ALATE).with_name("alate-etcdctl"), "--endpoints", "unix://client:0", *arguments],
        cwd=cluster._directories["a"] / "sockets", capture_output=True, text=True,
        check=True).stdout


def defragment_machine(machine: str) -> "subprocess.CompletedProcess[str]":
    return run_alate("cluster", "defragment", "--dir", cluster._directories[machine])


cluster.connect_client().run_setup("""
  (dataset-put! 'kept 42)
  (for-each (lambda (name) (dataset-put! name (make-string 1500 #\\x)) (dataset-drop! name))
            (iota 500))""", timeout=60)
# etcd would compact this history after 5 minutes.
revision = json.loads(run_etcdctl("get", "unused", "-w", "json"))["header"]["revision"]
run_etcdctl("compact", "--physical", str(revision))
check_equal("the exit status on a running machine", 1, defragment_machine("a").returncode)

for machine in MACHINES:
    database = cluster._directories[machine] / "data/etcd/member/snap/db"
    cluster.stop_machines(machine)
    previous_size = database.stat().st_size
    result = defragment_machine(machine)
    check_equal(f"the exit status on {machine} ({result.stdout})", 0, result.returncode)
    size = database.stat().st_size
    check_condition(size < previous_size / 2, f"under half of {previous_size} bytes", size)
    cluster.start_machines(machine)
    check_equal("the datasets", "((kept) 42)", cluster.connect_client().evaluate_source(
        "(list (datasets) (dataset-ref 'kept))"))
check_equal("a report of damage", False, "catalog_files_damaged" in cluster.read_logs())

cluster.kill_machines("b")
cluster.wait_for_exit("b")
result = defragment_machine("b")
check_condition(result.returncode == 1 and "clean stop" in result.stdout, "a refusal",
                result.stdout)
