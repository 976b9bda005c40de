"""A temporary cluster on this host, divided into failure domains that stand in for machines."""

import itertools
import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import delay_relay

sys.path.append(str(Path(__file__).resolve().parents[2] / "tools/testbed"))
from testbed import COMMAND_TIMEOUT, NodeGroup, PortAllocator, create_secret_file  # noqa: E402

READY_MESSAGE = "event=node_ready"


def build_pinned_command(executable: str, cores: list[int]) -> list[str]:
    """An empty `cores` leaves the affinity unchanged."""
    prefix = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
    return [*prefix, executable]


def wait_until_ready(node: "subprocess.Popen[bytes]", log_path: Path) -> None:
    deadline = time.monotonic() + COMMAND_TIMEOUT
    while READY_MESSAGE not in log_path.read_text():
        if node.poll() is not None or time.monotonic() > deadline:
            raise RuntimeError(f"node {log_path.stem} did not start: {log_path.read_text()}")
        time.sleep(0.01)


class LocalCluster:
    """With `round_trip_seconds`, each machine advertises the address of its own delay relay."""

    def __init__(self, alate: str, directory: Path, round_trip_seconds: float = 0):
        self.round_trip_seconds = round_trip_seconds
        self.host = delay_relay.RELAY_HOST if round_trip_seconds else delay_relay.SERVER_HOST
        self.host_cores = sorted(os.sched_getaffinity(0), reverse=True)
        self.cleanup = ExitStack()
        self.ports = PortAllocator()
        self.cleanup.callback(self.ports.close)
        self.alate = alate
        self.directory = directory
        self.machines: list[NodeGroup] = []
        self.addresses: list[str] = []
        self.last_machine_pids: list[int] = []
        self.secret_file = create_secret_file(directory)

    def start_relay(self, ports: range) -> None:
        if not self.round_trip_seconds:
            return
        relay = self.cleanup.enter_context(subprocess.Popen(
            [sys.executable, delay_relay.__file__, str(self.round_trip_seconds), *map(str, ports)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert relay.stdout
        if not relay.stdout.readline():
            raise RuntimeError(f"the relay for port {ports[0]} exited with status {relay.wait()}")

    def list_machine_options(self, index: int) -> list[str]:
        return [f"--machine=m{index}", f"--secret-file={self.secret_file}",
                *(f"--join={address}" for address in self.addresses[:1])]

    def start_separate_nodes(self, node_count: int, core_count: int) -> None:
        """Starts one `alate node` per machine. All share `core_count` cores, or all if it is 0."""
        cores = self.host_cores[:core_count or None]
        for index in range(node_count):
            port = self.ports.allocate_ports()
            self.start_relay(range(port, port + 1))
            address = f"{self.host}:{port}"
            log_path = self.directory / f"m{index}.log"
            with log_path.open("wb") as log_file:
                node = self.cleanup.enter_context(subprocess.Popen(
                    [*build_pinned_command(self.alate, cores), "node", f"--name=m{index}n1",
                     f"--listen={delay_relay.SERVER_HOST}:{port}", f"--advertise={address}",
                     f"--dir={self.directory / f'm{index}'}",
                     f"--threads={max(len(cores) // node_count, 1)}",
                     *self.list_machine_options(index)],
                    stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file))
            self.cleanup.callback(node.kill)
            wait_until_ready(node, log_path)
            self.addresses.append(address)
            self.last_machine_pids = [node.pid]

    def start_nodes(self, node_count: int, machine_count: int, cores_per_machine: int) -> None:
        for index in range(machine_count):
            self.add_machine(len(range(index, node_count, machine_count)), cores_per_machine)

    def add_machine(self, node_count: int, core_count: int) -> None:
        """Pins each machine to its own cores, as far as this host has enough."""
        index = len(self.machines)
        cores = list(itertools.islice(itertools.cycle(self.host_cores), index * core_count,
                                      (index + 1) * core_count))
        base_port = self.ports.allocate_ports(node_count + 2)
        self.start_relay(range(base_port, base_port + node_count))
        machine = NodeGroup(build_pinned_command(self.alate, cores), self.directory / f"m{index}")
        self.machines.append(machine)
        self.cleanup.callback(machine.close)
        machine.start_nodes(node_count, base_port, f"--name-prefix=m{index}n",
                            f"--advertise-host={self.host}", *self.list_machine_options(index))
        self.addresses.append(f"{self.host}:{base_port}")
        self.last_machine_pids = [pid for name, pid in machine.get_pids().items()
                                  if name != "router"]

    def set_last_machine_paused(self, is_paused: bool) -> None:
        for pid in self.last_machine_pids:
            os.kill(pid, signal.SIGSTOP if is_paused else signal.SIGCONT)

    def close(self) -> None:
        self.cleanup.close()
