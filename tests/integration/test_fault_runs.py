"""Short runs of tests/faults/run.py."""

import os
import signal
import subprocess
import sys
from contextlib import closing

import pytest

from harness import EXECUTABLE, IS_SANITIZED, REPOSITORY_ROOT, wait_until
from machines import Machine, SimulatedCluster
from network import LoopbackNetwork, are_namespaces_available

pytestmark = pytest.mark.slow
requires_namespaces = pytest.mark.skipif(not are_namespaces_available(),
                                         reason="this user cannot create network namespaces")
SMALL_LOAD_OPTIONS = ["--nodes-per-machine=1", "--clients=1", "--round-duration=4",
                      "--operation-interval=0.2", "--hot-cell-processes=10", "--timeout=200",
                      "--dataset-mb=2", "--example-count=100"]
# A sanitizer starves the nodes when all workloads run.
TIMING_OPTIONS = ["--skip-timing-checks"] if IS_SANITIZED else []


def run_fault_test(alate, *options):
    result = subprocess.run(
        [sys.executable, REPOSITORY_ROOT / "tests/faults/run.py", f"--alate={EXECUTABLE}",
         f"--history-directory={alate.create_path('history')}",
         f"--base-port={alate.allocate_ports(4)}", *SMALL_LOAD_OPTIONS, *options],
        env=alate.environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_a_router_crash_without_a_log_message_is_detected(alate):
    directory, network = alate.create_path("history"), LoopbackNetwork()
    directory.mkdir()
    with closing(SimulatedCluster(network, directory, alate.allocate_ports(1))) as cluster:
        machine = Machine("m0", 1, EXECUTABLE, directory, network)
        cluster.start_machine(machine)
        assert machine.count_router_crashes() == 0
        os.kill(machine.get_pids()["router"], signal.SIGKILL)
        wait_until(lambda: machine.count_router_crashes() == 1)


def test_kills_and_pauses_break_no_guarantee(alate):
    run_fault_test(alate, "--duration=12", "--fault-gap=1", *TIMING_OPTIONS,
                   "--faults", "kill-node", "pause-node", "pause-client")


def test_a_lost_pool_breaks_no_guarantee(alate):
    run_fault_test(alate, "--duration=0", "--fault-gap=0", *TIMING_OPTIONS, "--faults", "lose-pool",
                   "--workloads", "map", "effects", "jobs", "long-jobs", "dataset-jobs", "storage")


@requires_namespaces
def test_partitions_break_no_guarantee(alate):
    run_fault_test(alate, "--duration=12", "--fault-gap=1", *TIMING_OPTIONS,
                   "--faults", "partition", "partition-one-way")


@requires_namespaces
def test_splits_drains_and_a_paused_etcd_break_no_guarantee(alate):
    run_fault_test(alate, "--duration=12", "--fault-gap=1", *TIMING_OPTIONS,
                   "--faults", "split-servers", "drain-node", "pause-etcd")


@requires_namespaces
def test_reset_connections_lose_nothing_and_fire_no_monitor(alate):
    run_fault_test(alate, "--duration=6", "--fault-gap=0.2", "--recovery-time=0",
                   "--faults", "reset", "--workloads", "messages", "membership", "list-cell")


@requires_namespaces
def test_partition_of_one_pair_is_reported_and_disturbs_no_other_pair(alate):
    run_fault_test(alate, "--duration=12", "--fault-gap=1", "--faults", "partition-pair",
                   "--workloads", "messages", "membership", "counter")


@requires_namespaces
@pytest.mark.skipif(IS_SANITIZED, reason="long outages serve the timing checks")
@pytest.mark.parametrize("options", [
    "--faults sleep-client isolate-client split-servers",
    "--faults drain-and-stop pause-catalog",
    "--faults power-loss-all fail-disk hang-disk",
    "--faults kill-node pause-node --client-memory-mb=64 --workloads refusals cancellation",
])
def test_long_outages_break_no_guarantee(alate, options):
    run_fault_test(alate, "--duration=0", "--fault-gap=1", "--long-outages", *options.split())
