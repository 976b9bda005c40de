# The documented restore works with default node names if the recovered copy is on a new machine
# and the cluster's original first machine follows it. The control recovers in the original DIR.
# case: timeout=90 severity=3
import shutil

import harness
from harness import IS_CONTROL, TEMPORARY_DIRECTORY, check_equal, run_alate

base_port = harness._reserve_ports()


def run_cluster_command(action, directory, *options):
    result = run_alate("cluster", action, "--dir", directory, *options)
    check_equal(f"exit status of {action} in {directory} ({result.stdout.strip()})", 0,
                result.returncode)


def start_machine(directory, port, *options):
    harness._cleanup_stack.callback(run_alate, "cluster", "stop", "--dir", directory)
    run_cluster_command("start", directory, "--nodes=1", "--threads=2", "--base-port", port,
                        "--machine", directory, *options)


start_machine("first", base_port)
start_machine("second", base_port + 1, f"--join=127.0.0.1:{base_port}")
run_cluster_command("stop", "first")
run_cluster_command("stop", "second")

recovered_directory = "second" if IS_CONTROL else "replacement"
if not IS_CONTROL:
    shutil.copytree(TEMPORARY_DIRECTORY / "second/data", TEMPORARY_DIRECTORY / "replacement/data")
run_cluster_command("recover", recovered_directory)
start_machine(recovered_directory, base_port + 1)
run_cluster_command("recover", "first", "--follow")
start_machine("first", base_port, f"--join=127.0.0.1:{base_port + 1}")
