# The cluster can be resumed when a majority of the voters returns with its disks, also
# if the operator had begun `cluster recover` on one and interrupted it before it changed the id.
# case: severity=2
import signal
import subprocess
import time

from harness import ALATE, IS_CONTROL, Cluster, check_equal, wait_until

cluster = Cluster("abc", has_namespaces=True)
cluster.connect_client().run_setup("(dataset-put! 'prices 42) (sleep 1)")
cluster.kill_machines("bc")
cluster.stop_machines("a")
identity_path = cluster._directories["a"] / "data" / "identity.json"
identity = identity_path.read_text()
if not IS_CONTROL:
    # A background job of a shell inherits SIG_IGN for SIGINT.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    recovery = subprocess.Popen([ALATE, "cluster", "recover", "--dir", cluster._directories["a"]])
    time.sleep(1)
    recovery.send_signal(signal.SIGINT)
    recovery.wait()
    time.sleep(0.5)
if identity_path.read_text() == identity:
    cluster.start_machines("ab")
    cluster.resume_catalog("c")
    check_equal("quorum of a and b", True,
                wait_until(lambda: cluster._groups["a"].get_status()["catalog"]["quorum"], 15))
