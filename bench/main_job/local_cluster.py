"""A temporary cluster on this host, divided into failure domains that stand in for machines."""

import itertools
import json
import os
import random
import secrets
import signal
import socket
import subprocess
from pathlib import Path


def find_free_ports(count: int) -> int:
    """Returns the first of `count` consecutive free loopback ports below the ephemeral range."""
    while True:
        base_port = random.randrange(10000, 32000 - count)
        try:
            for port in range(base_port, base_port + count):
                with socket.socket() as listener:
                    listener.bind(("127.0.0.1", port))
        except OSError:
            continue
        return base_port


class LocalCluster:
    def __init__(self, alate: str, directory: Path):
        self.alate = alate
        self.directory = directory
        self.machine_directories: list[Path] = []
        self.addresses: list[str] = []
        self.last_machine_pids: list[int] = []
        self.secret_file = directory / "secret"
        self.secret_file.touch(mode=0o600)
        self.secret_file.write_text(secrets.token_hex(16))

    def run_command(self, action: str, directory: Path, *options: str, cores: str = "") -> bytes:
        affinity = ["taskset", "--cpu-list", cores] if cores else []
        return subprocess.check_output(
            [*affinity, self.alate, "cluster", action, "--dir", str(directory), *options],
            env={**os.environ, "ALATE_SECRET_FILE": str(self.secret_file)},
        )

    def start_nodes(self, node_count: int, machine_count: int, cores_per_machine: int) -> None:
        """Pins each machine to its own cores, as far as this host has enough."""
        host_cores = itertools.cycle(sorted(os.sched_getaffinity(0), reverse=True))
        for index in range(machine_count):
            cores = ",".join(str(core) for core in itertools.islice(host_cores, cores_per_machine))
            count = len(range(index, node_count, machine_count))
            base_port = find_free_ports(count + 2)
            options = [f"--nodes={count}", f"--base-port={base_port}", f"--machine=m{index}",
                       f"--name-prefix=m{index}n"]
            if self.addresses:
                options.append(f"--join={self.addresses[0]}")
            self.machine_directories.append(self.directory / f"m{index}")
            self.run_command("start", self.machine_directories[-1], *options, cores=cores)
            self.addresses.append(f"127.0.0.1:{base_port}")
        status = json.loads(self.run_command("status", self.machine_directories[-1], "--json"))
        self.last_machine_pids = [node["os_pid"] for node in status["nodes"]]

    def set_last_machine_paused(self, is_paused: bool) -> None:
        for pid in self.last_machine_pids:
            os.kill(pid, signal.SIGSTOP if is_paused else signal.SIGCONT)

    def close(self) -> None:
        for directory in self.machine_directories:
            self.run_command("stop", directory)
