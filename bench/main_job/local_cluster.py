"""A temporary cluster on this host, divided into failure domains that stand in for machines."""

import itertools
import os
import random
import signal
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tools/testbed"))
from testbed import NodeGroup, create_secret_file, is_port_free  # noqa: E402


def find_free_ports(count: int) -> int:
    """Returns the first of `count` consecutive free loopback ports below the ephemeral range."""
    while True:
        base_port = random.randrange(10000, 32000 - count)
        if all(map(is_port_free, range(base_port, base_port + count))):
            return base_port


class LocalCluster:
    def __init__(self, alate: str, directory: Path):
        self.alate = alate
        self.directory = directory
        self.machines: list[NodeGroup] = []
        self.addresses: list[str] = []
        self.last_machine_pids: list[int] = []
        self.secret_file = create_secret_file(directory)

    def start_nodes(self, node_count: int, machine_count: int, cores_per_machine: int) -> None:
        """Pins each machine to its own cores, as far as this host has enough."""
        host_cores = itertools.cycle(sorted(os.sched_getaffinity(0), reverse=True))
        for index in range(machine_count):
            cores = ",".join(str(core) for core in itertools.islice(host_cores, cores_per_machine))
            count = len(range(index, node_count, machine_count))
            base_port = find_free_ports(count + 2)
            options = [f"--machine=m{index}", f"--name-prefix=m{index}n",
                       f"--secret-file={self.secret_file}"]
            if self.addresses:
                options.append(f"--join={self.addresses[0]}")
            command = ["taskset", "--cpu-list", cores, self.alate] if cores else [self.alate]
            self.machines.append(NodeGroup(command, self.directory / f"m{index}"))
            self.machines[-1].start_nodes(count, base_port, *options)
            self.addresses.append(f"127.0.0.1:{base_port}")
        self.last_machine_pids = [pid for name, pid in self.machines[-1].get_pids().items()
                                  if name != "router"]

    def set_last_machine_paused(self, is_paused: bool) -> None:
        for pid in self.last_machine_pids:
            os.kill(pid, signal.SIGSTOP if is_paused else signal.SIGCONT)

    def close(self) -> None:
        for machine in self.machines:
            machine.close()
