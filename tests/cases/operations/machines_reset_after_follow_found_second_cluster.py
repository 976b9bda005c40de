# OPS6, CAT6 (docs/operations.md#stored-data): machines that are prepared with `cluster recover
# --follow`, reset, and started before the recovered one make no second cluster. The control omits
# the --follow.
# case: severity=2 timeout=90
import atexit
import subprocess
import time

from harness import (ALATE, IS_CONTROL, Cluster, check_condition, check_equal, run_alate,
                     wait_until)

cluster = Cluster("abc")


def run_cluster_command(command: str, machine: str, *options: str) -> None:
    result = run_alate("cluster", command, "--dir", cluster._directories[machine], *options)
    check_condition(result.returncode == 0, f"a successful {command}", result.stdout)


cluster.connect_client().run_setup("(dataset-put! 'close 101)")
cluster.stop_machines("cba")
run_cluster_command("recover", "c")
addresses = cluster._get_addresses("ab")
for machine in "ab":
    if not IS_CONTROL:
        run_cluster_command("recover", machine, "--follow")
    run_cluster_command("reset", machine)
    node = subprocess.Popen(
        [ALATE, "node", f"--name={machine}0", f"--machine={machine}", "--threads=2",
         "--max-memory=512M", "--listen", cluster._get_addresses(machine),
         "--dir", cluster._directories[machine], "--join", addresses], stderr=subprocess.DEVNULL)
    atexit.register(node.kill)
time.sleep(8)
cluster.start_machines("c")


def read_after_put() -> str:
    return run_alate("eval", "--connect", addresses, """
      (guard (raised ((dataset-error? raised) #f)) (dataset-put! 'close 999))
      (dataset-ref 'close)""").stdout.strip()


wait_until(lambda: read_after_put().isdigit(), 30)
check_equal("the value of the name", "101", read_after_put())
