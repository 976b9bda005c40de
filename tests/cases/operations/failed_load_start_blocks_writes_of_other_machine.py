# DATA17, OPS4: one of two machines is stopped, and then started with a --load program that raises.
# That counts as a stop and not as a crash, so the other still accepts puts. The control omits the
# failed start.
# case: severity=2 timeout=60
import atexit
import subprocess
import time

from harness import (ALATE, IS_CONTROL, TEMPORARY_DIRECTORY, Cluster, check_condition, check_equal,
                     wait_until, write_file)

cluster = Cluster("a")
log_path = TEMPORARY_DIRECTORY / "b.log"


def start_node(*options: object) -> "subprocess.Popen[bytes]":
    node = subprocess.Popen(
        [ALATE, "node", "--name=b0", "--machine=b", "--threads=2", "--max-memory=512M",
         f"--listen=127.0.0.1:{cluster._base_port + 1}", f"--dir={TEMPORARY_DIRECTORY}/b",
         "--join", cluster._get_addresses("a"), *map(str, options)], stderr=log_path.open("w"))
    atexit.register(node.kill)
    return node


node = start_node()
check_condition(wait_until(lambda: "node_ready" in log_path.read_text(), 30), "a start", "none")
client = cluster.connect_client()
node.terminate()
check_equal("the exit status after SIGTERM", 0, node.wait())
client.run_setup("(dataset-put! 'before (iota 3000))")
if not IS_CONTROL:
    program_path = write_file("pricer.scm", '(error "the configuration is missing")')
    check_equal("the exit status of the start", 1, start_node("--load", program_path).wait())
time.sleep(10)
check_equal("the put after the failed start", "ok", client.evaluate_source(
    "(capture-error (dataset-put! 'after (iota 3000)) 'ok)"))
