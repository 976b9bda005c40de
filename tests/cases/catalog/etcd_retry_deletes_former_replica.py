# One of three machines, with ample free space, restarts from a crash. If the others are lost before
# it has caught up, a recovery on it has the catalog. The control loses them before the restart.
# Promise: docs/internals/catalog.md#restarts, "A removed member keeps etcd's files for a recovery,
# until it has caught up as a new member", unless its disk has no space for both replicas.
# case: timeout=120 severity=1
import contextlib
import signal
import subprocess
import threading
import time

from harness import (IS_CONTROL, Cluster, check_condition, check_equal, run_alate, send_signal,
                     wait_until)

READ_SOURCE = """
  (capture-error (list (dataset-ref 'small) (cdr (assq 'state (job-status 'long)))))"""

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup(
    "(job-submit 'long (lambda () (sleep 1000))) (dataset-put! 'small 1) (sleep 3)")
voter_pids = cluster.get_pids("ab")
directory = cluster._directories["c"]


def start_machine() -> None:
    with contextlib.suppress(subprocess.CalledProcessError):
        cluster.start_machines("c")


cluster.kill_machines("c")
time.sleep(6)
if IS_CONTROL:
    send_signal(voter_pids, signal.SIGKILL)
sentinel_path = directory / "data/etcd/sentinel"  # It moves with the former replica.
sentinel_path.touch()
start_thread = threading.Thread(target=start_machine)
start_thread.start()
while start_thread.is_alive() and sentinel_path.exists():
    time.sleep(0.002)
if not IS_CONTROL:
    send_signal(voter_pids, signal.SIGKILL)
start_thread.join()
time.sleep(5)
del cluster._groups["a"], cluster._groups["b"]
cluster.stop_machines("c")

result = run_alate("cluster", "recover", "--dir", directory)
check_condition(result.returncode == 0, "cluster recover succeeds on c", result.stdout)
cluster.start_machines("c")
client = cluster.connect_client()
wait_until(lambda: client.evaluate_source(READ_SOURCE) == "(1 running)", 15)
check_equal("(dataset, job state)", "(1 running)", client.evaluate_source(READ_SOURCE))
