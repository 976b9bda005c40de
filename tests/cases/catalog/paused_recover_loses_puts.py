# `cluster recover` keeps every put that is committed in the machine's catalog, also if
# the machine pauses for 2.2 s during the command. The command may instead fail and be repeated.
# case: timeout=120 severity=1
import signal
import subprocess
import time
from pathlib import Path

from harness import ALATE, IS_CONTROL, Cluster, check_equal, pause_processes, run_alate, send_signal

cluster = Cluster("a", has_namespaces=True)
directory = cluster._directories["a"]
for round_index in range(5):
    pids = cluster.get_pids("a")
    client = cluster.connect_client()
    client.run_setup(f"""
      (for-each (lambda (index) (dataset-put! (list {round_index} index) index)) (iota 200))""")
    send_signal(pids, signal.SIGKILL)
    client.process.kill()
    time.sleep(1)
    cluster.stop_machines("a")

    socket_path = directory / "sockets/metrics:0"
    socket_path.unlink(missing_ok=True)
    recovery = subprocess.Popen([ALATE, "cluster", "recover", "--dir", directory],
                                stdout=subprocess.DEVNULL)
    while recovery.poll() is None and not socket_path.exists():
        time.sleep(0.001)
    if not IS_CONTROL and recovery.poll() is None:
        time.sleep(0.03)
        children = Path(f"/proc/{recovery.pid}/task/{recovery.pid}/children").read_text().split()
        with pause_processes([recovery.pid, *map(int, children)]):
            time.sleep(2.2)
    if recovery.wait() != 0:
        check_equal("exit status of the repeated command", 0,
                    run_alate("cluster", "recover", "--dir", directory).returncode)
    cluster.start_machines("a")
    check_equal(f"dataset count of round {round_index}", "200",
                cluster.connect_client().evaluate_source(
                    f"(begin (sleep 3) (length (datasets '({round_index}))))"))
