"""A cluster of simulated machines, each with its own `alate cluster start` and router."""

import json
import subprocess

COMMAND_TIMEOUT = 180


class Machine:
    def __init__(self, name, node_count, executable, directory, network):
        self.name = name
        self.node_names = [f"{name}n{index}" for index in range(node_count)]
        self.host, prefix = network.add_host(name)
        self.address = None
        self._command = [*prefix, executable]
        self._directory = directory / name

    def _run_cluster_command(self, action, *arguments):
        command = [*self._command, "cluster", action, f"--dir={self._directory}", *arguments]
        return subprocess.check_output(command, timeout=COMMAND_TIMEOUT)

    def start_nodes(self, base_port, secret_file, join_addresses):
        self.address = f"{self.host}:{base_port}"
        self._run_cluster_command(
            "start", f"--nodes={len(self.node_names)}", f"--listen-host={self.host}",
            f"--base-port={base_port}", f"--name-prefix={self.name}n", f"--machine={self.name}",
            "--threads=2", f"--secret-file={secret_file}",
            *(f"--join={address}" for address in join_addresses))

    def get_pids(self):
        """Maps the name of each running node, and "router", to its OS pid."""
        status = json.loads(self._run_cluster_command("status", "--json"))
        entries = [*status["nodes"], {**status["router"], "name": "router"}]
        return {entry["name"]: entry["os_pid"] for entry in entries if entry["up"]}

    def restart_node(self, name):
        self._run_cluster_command("restart", name)

    def close(self):
        if self.address:
            self._run_cluster_command("stop")


class SimulatedCluster:
    def __init__(self, network, secret_file, base_port):
        self.network = network
        self.machines = []
        self._secret_file = secret_file
        self._base_port = base_port

    def start_machine(self, machine):
        """Starts a new or stopped machine, which joins the others."""
        if machine not in self.machines:
            self.machines.append(machine)
        base_port = self._base_port + self.machines.index(machine) * len(machine.node_names)
        machine.start_nodes(base_port, self._secret_file,
                            [other.address for other in self.machines if other is not machine])

    def get_addresses(self):
        return ",".join(machine.address for machine in self.machines)

    def close(self):
        for machine in self.machines:
            machine.close()
