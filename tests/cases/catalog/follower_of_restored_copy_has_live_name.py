# The restore of docs/operations.md works with the default node names. One backup is recovered on a
# new machine and started without --join. The first machine then follows it with
# `cluster recover --follow` and --join.
# case: severity=3
import shutil
import tempfile
from pathlib import Path

from harness import ALATE, IS_CONTROL, PRELUDE, Cluster, NodeGroup, check_equal, run_alate

cluster = Cluster("", has_namespaces=True)


def start_machine(machine: str, *options: str) -> None:
    """Starts `machine` without --name-prefix."""
    address, prefix = cluster._hosts[machine]
    directory = cluster._directories[machine]
    cluster._groups[machine] = NodeGroup([*prefix, ALATE], directory)
    cluster._groups[machine]._has_started = True
    result = run_alate("cluster", "start", "--nodes=1", "--threads=2", f"--dir={directory}",
                       f"--base-port={cluster._ports[machine]}", f"--machine={machine}",
                       f"--listen-host={address}", *options, prefix=prefix)
    cluster._register_cleanup(machine)
    check_equal(f"exit status of the start of {machine} ({result.stdout.strip()})", 0,
                result.returncode)


def recover_machine(machine: str, *options: str) -> None:
    result = run_alate("cluster", "recover", "--dir", cluster._directories[machine], *options)
    check_equal(f"exit status of cluster recover ({result.stdout})", 0, result.returncode)


for machine in "abc":
    cluster._hosts[machine] = cluster._network.add_host(machine)
    cluster._ports[machine] = cluster._base_port
    cluster._directories[machine] = Path(tempfile.mkdtemp(prefix=machine))
start_machine("a")
start_machine("b", "--join", cluster._get_addresses("a"))
cluster.connect_client().run_setup("(dataset-put! 'prices (iota 5000)) (sleep 1)")
cluster.stop_machines("ba")

recovered_machine = "b" if IS_CONTROL else "c"
if not IS_CONTROL:
    shutil.copytree(cluster._directories["b"] / "data", cluster._directories["c"] / "data")
recover_machine(recovered_machine)
start_machine(recovered_machine)
recover_machine("a", "--follow")
start_machine("a", "--join", cluster._get_addresses(recovered_machine))
check_equal("number of nodes and length of the dataset", "(2 5000)", cluster.run_command(
    "eval", PRELUDE + "(list (length (nodes)) (length (dataset-ref 'prices)))").stdout.strip())
