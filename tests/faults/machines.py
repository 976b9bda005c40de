"""A cluster of simulated machines, each with its own `alate cluster start` and router."""

import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from fuse_disk import FuseDisk

sys.path.append(str(Path(__file__).resolve().parents[2] / "tools/testbed"))
from testbed import NodeGroup, create_secret_file  # noqa: E402


class Machine(NodeGroup):
    def __init__(self, name, node_count, executable, directory, network):
        self.name = name
        self.node_names = [f"{name}n{index}" for index in range(node_count)]
        self.host, prefix = network.add_host(name)
        self.address = None
        self.disk = None
        self.expected_router_start_count = 0
        self.command = [*prefix, executable]
        super().__init__(self.command, directory / name)

    def mount_disk(self):
        """Puts the stored data, but not the logs, on a FuseDisk."""
        self.directory.mkdir(0o700)
        self.disk = FuseDisk(self.directory / "data")

    def list_etcd_pids(self):
        pids = []
        for pid in self.get_pids().values():
            with suppress(FileNotFoundError, ProcessLookupError):
                pids += [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children")
                         for child in path.read_text().split()
                         if "etcd" in Path(f"/proc/{child}/comm").read_text()]
        return pids

    def count_router_crashes(self):
        """The nodes replace a router, so a crash shows only as a start that no fault explains."""
        log = "".join(path.read_text(errors="replace") for path in self.directory.glob("*.log"))
        return max(0, log.count("router_ready") - log.count("router_stalled") -
                   self.expected_router_start_count)

    def restart_node(self, name):
        if self.node_names == [name]:  # A router exits when it has no nodes.
            self.expected_router_start_count += 1
        super().restart_node(name)

    def join_cluster(self, base_port, secret_file, join_addresses, *options):
        self.expected_router_start_count += 1
        self.address = f"{self.host}:{base_port}"
        self.start_nodes(
            len(self.node_names), base_port, f"--listen-host={self.host}", "--threads=2",
            f"--name-prefix={self.name}n", f"--machine={self.name}", f"--secret-file={secret_file}",
            *(f"--join={address}" for address in join_addresses), *options)


class SimulatedCluster:
    def __init__(self, network, directory, base_port):
        self.network = network
        self.machines = []
        self.is_single_machine = False
        self.secret_file = create_secret_file(directory)
        self._base_port = base_port

    def start_machine(self, machine):
        """Starts a new or stopped machine, which joins the others."""
        if machine not in self.machines:
            self.machines.append(machine)
        base_port = self._base_port + self.machines.index(machine) * len(machine.node_names)
        machine.join_cluster(base_port, self.secret_file,
                             [other.address for other in self.machines if other is not machine],
                             *["--single-machine"] * self.is_single_machine)

    def start_pool(self, machine):
        """Starts as many ephemeral nodes as `machine` has, on its host, and returns their group."""
        pool = NodeGroup(machine.command, machine.directory.with_name(f"{machine.name}-pool"))
        node_count = len(machine.node_names)
        pool.start_nodes(
            node_count, self._base_port + len(self.machines) * node_count, "--ephemeral",
            f"--listen-host={machine.host}", "--threads=2", "--name-prefix=e", "--machine=pool",
            f"--secret-file={self.secret_file}", f"--join={self.get_addresses()}")
        return pool

    def run_admin_command(self, machine, *arguments):
        return subprocess.run([*machine.command, *arguments, f"--connect={self.get_addresses()}",
                               f"--secret-file={self.secret_file}"], capture_output=True)

    def get_addresses(self):
        return ",".join(machine.address for machine in self.machines)

    def close(self):
        for machine in self.machines:
            machine.close()
            if machine.disk:
                machine.disk.unmount_roots()
