# OPS7, OPS13 (docs/operations.md#recovery, #backup): machine a crashes during a restore, which
# completes on b and c, and a further dataset is put. After a recovery on a, another run of the
# restore completes, and keeps what the followers have adopted. In the control, a crashes after the
# restore.
# case: severity=2 timeout=90
import os
import subprocess
import time

from harness import (ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, check_equal,
                     run_alate)

cluster = Cluster("abc")
backup_directory = TEMPORARY_DIRECTORY / "backup"


def run_cluster_command(command: str, machine: str, *options: str) -> None:
    result = run_alate("cluster", command, "--dir", cluster._directories[machine], *options)
    check_condition(result.returncode == 0, f"a successful {command}", result.stdout)


def count_replicas() -> int:
    return sum(len(names) for _, _, names in os.walk(cluster._directories["a"] / "data/files"))


cluster.connect_client().run_setup(
    "(parallel-map (lambda (index) (dataset-put! (list 'tick index) (iota 2000))) (iota 600))", 60)
check_equal("the backup's status", 0, cluster.run_command("backup", backup_directory).returncode)
cluster.stop_machines("abc")
for machine in "abc":
    run_cluster_command("reset", machine)
cluster.start_machines("abc")

restore = subprocess.Popen(
    [ALATE, "restore", backup_directory, "--connect", cluster._get_addresses("bc")])
while restore.poll() is None and (IS_CONTROL or count_replicas() < 100):
    time.sleep(0.01)
cluster.kill_machines("a")
check_equal("the restore's status", 0, restore.wait())
cluster.connect_client().run_setup("(dataset-put! 'after 1) (sleep 2)")
cluster.stop_machines("bc")
for machine in "abc":
    run_cluster_command("recover", machine, *([] if machine == "a" else ["--follow"]))
    cluster.start_machines(machine)
time.sleep(3)
print(cluster.run_command("restore", backup_directory).stdout)
check_equal("the count of datasets", "601",
            cluster.connect_client().evaluate_source("(length (datasets))"))
