# `cluster status` "also takes the --dir of an `alate node`", also if `cluster start` used the
# directory before. `cluster stop`, the step before a backup, does not exit with 0 while it runs.
# case: severity=3
import subprocess

from harness import ALATE, IS_CONTROL, Cluster, check_equal, run_alate, wait_until

cluster = Cluster("a", has_namespaces=True)
cluster.stop_machines("a")
directory = cluster._directories["a"]
if IS_CONTROL:
    (directory / "cluster.json").unlink()
address, prefix = cluster._hosts["a"]
node = subprocess.Popen([*prefix, ALATE, "node", "--name=a0", f"--listen={address}:9000",
                         "--single-machine", "--threads=2", f"--dir={directory}"],
                        stderr=subprocess.DEVNULL)


def get_status_text() -> str:
    return run_alate("cluster", "status", "--dir", directory).stdout


try:
    wait_until(lambda: "Catalog: quorum" in get_status_text(), 10)
    is_shown_as_down = "down" in get_status_text()
    is_reported_as_stopped = run_alate("cluster", "stop", "--dir", directory).returncode == 0
    check_equal("the running node is (shown as down, reported as stopped)", (False, False),
                (is_shown_as_down, is_reported_as_stopped and node.poll() is None))
finally:
    node.kill()
