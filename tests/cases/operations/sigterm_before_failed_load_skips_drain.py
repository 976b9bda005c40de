# OPS4, DATA17: a node gets SIGTERM while its --load program starts, which then raises. It still
# drains and records its stop, so the other of two machines accepts puts. The control omits the
# signal.
# case: severity=2 timeout=60
import atexit
import subprocess
import time

from harness import ALATE, IS_CONTROL, Cluster, check_equal, write_file

cluster = Cluster("ab")
cluster.stop_machines("b")
program_path = write_file(
    "pricer.scm", '(display "started") (newline) (sleep 3) (error "the feed does not answer")')
node = subprocess.Popen(
    [ALATE, "node", "--name=b0", "--machine=b", "--threads=2", "--max-memory=512M",
     "--listen", cluster._get_addresses("b"), "--dir", cluster._directories["b"],
     "--join", cluster._get_addresses("a"), "--load", program_path],
    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
atexit.register(node.kill)
assert node.stdout and "started\n" in node.stdout
time.sleep(1)
if not IS_CONTROL:
    node.terminate()
node.communicate()
print("exit status", node.returncode)
time.sleep(10)
check_equal("the put after the failed start", "ok", cluster.connect_client().evaluate_source(
    "(capture-error (dataset-put! 'after (iota 3000)) 'ok)"))
