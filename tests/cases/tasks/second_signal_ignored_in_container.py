# "a second signal ends the drain", also if `alate node` is process 1 of a PID namespace, as
# it is in a container without an init process.
# case: severity=3
import signal
import subprocess
import time
from pathlib import Path

from harness import (ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_equal, send_signal,
                     wait_until)

cluster = Cluster("a", has_namespaces=True)
client = cluster.connect_client()
address, prefix = cluster._hosts["a"]
container = subprocess.Popen(
    [*prefix, "unshare", "--kill-child", *([] if IS_CONTROL else ["--pid"]), ALATE, "node",
     "--name=b0", f"--listen={address}:9100", "--threads=2", f"--dir={TEMPORARY_DIRECTORY / 'b'}",
     f"--join={cluster._get_addresses('a')}"], stderr=subprocess.DEVNULL)
try:
    wait_until(lambda: "b0" in client.evaluate_source("(nodes)"), 10)
    time.sleep(2)
    client.run_setup("(define task (async 'b0 (lambda () (sleep 600))))")
    node_pid = int(Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text())
    for _ in range(2):
        time.sleep(1)
        send_signal([node_pid], signal.SIGTERM)
    check_equal("exit within 5 s of the second signal", True,
                wait_until(lambda: container.poll() is not None, 5))
finally:
    container.kill()
