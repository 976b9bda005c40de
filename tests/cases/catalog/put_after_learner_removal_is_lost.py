# With two machines, a put that returns survives the loss of the voter's disk, also if the learner
# becomes silent while it restarts from a crash. The control pauses it after its start has returned.
# case: timeout=120 severity=1
import contextlib
import signal
import threading
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check_equal, run_alate, send_signal

cluster = Cluster("ab", has_namespaces=True)
client = cluster.connect_client()
# The voter verifies all records before it removes a member, so they prolong that step.
client.run_setup("""
  (let ((parent (self)))
    (for-each (lambda (start)
                (spawn (lambda ()
                         (for-each (lambda (name) (dataset-put! name 0)) (iota 200 start))
                         (send parent 'done))))
              (iota 100 0 200))
    (for-each (lambda (index) (recv ('done #t))) (iota 100)))
  (dataset-put! 'first 1) (sleep 2)""")
directory = cluster._directories["b"]
cluster.kill_machines("b")
cluster.wait_for_exit("b")


def start_learner() -> None:
    with contextlib.suppress(Exception):  # The case kills the command.
        cluster.start_machines("b")


def list_learner_pids() -> list[int]:
    """Returns the processes whose arguments contain this case's state directory of b."""
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if bytes(directory) in (path / "cmdline").read_bytes():
                pids.append(int(path.name))
    return pids


start_thread = threading.Thread(target=start_learner)
start_thread.start()
while start_thread.is_alive() and (
        IS_CONTROL or "phase=retired" not in (directory / "router.log").read_text()):
    time.sleep(0.001)
try:
    send_signal(list_learner_pids(), signal.SIGSTOP)
    time.sleep(15)
    confirmed_names = [name for name in ("second", "third", "fourth") if "stored" ==
                       client.evaluate_source(f"(capture-error (dataset-put! '{name} 1) 'stored)")]
    cluster.kill_machines("a")
finally:
    send_signal(list_learner_pids(), signal.SIGKILL)
start_thread.join()
del cluster._groups["b"]
time.sleep(2)

check_equal("exit status of cluster recover", 0,
            run_alate("cluster", "recover", "--dir", directory).returncode)
cluster.start_machines("b")
time.sleep(5)
client = cluster.connect_client()
check_equal("confirmed puts that are lost", [],
            [name for name in ["first", *confirmed_names]
             if client.evaluate_source(f"(capture-error (dataset-ref '{name}))") != "1"])
