"""Loses the voter of two machines while their learner is replaced on a small disk."""

import shutil
import signal
import threading
import time

from harness import Cluster, check_condition, check_equal, run_alate, send_signal, wait_until
from tmpfs_disk import mount_tmpfs

READ_SOURCE = """
  (capture-error (list (dataset-ref 'small) (cdr (assq 'state (job-status 'long)))))"""


def check_learner_recovery(free_byte_count: int) -> None:
    """Checks a recovery on a learner that had `free_byte_count` when it restarted from a crash."""
    cluster = Cluster("ab", has_namespaces=True)
    cluster.stop_machines("b")
    directory = mount_tmpfs(cluster, "b", "size=600m", has_data=True)
    cluster.start_machines("b")
    # A running job has no commit marker. The put waits until the learner has both.
    cluster.connect_client().run_setup(
        "(job-submit 'long (lambda () (sleep 1000))) (dataset-put! 'small 1) (sleep 3)")
    voter_pids = cluster.get_pids("a")
    cluster.kill_machines("b")
    with (directory / "filler").open("ab", 0) as filler:
        while shutil.disk_usage(directory).free > free_byte_count:
            filler.write(bytes(1 << 20))

    sentinel_path = directory / "data/etcd/sentinel"  # It moves with the former replica.
    sentinel_path.touch()
    start_thread = threading.Thread(target=cluster.start_machines, args=("b",))
    start_thread.start()
    while start_thread.is_alive() and sentinel_path.exists():
        time.sleep(0.002)
    send_signal(voter_pids, signal.SIGKILL)
    start_thread.join()
    del cluster._groups["a"]
    cluster.stop_machines("b")

    (directory / "filler").unlink()
    result = run_alate("cluster", "recover", "--dir", cluster._directories["b"],
                       prefix=cluster._hosts["b"][1])
    check_condition(result.returncode == 0, "cluster recover succeeds on b", result.stdout)
    cluster.start_machines("b")
    client = cluster.connect_client()
    wait_until(lambda: client.evaluate_source(READ_SOURCE) == "(1 running)", 15)
    check_equal("(dataset, job state)", "(1 running)", client.evaluate_source(READ_SOURCE))
