"""Starts temporary clusters on this host, for the tests and the benchmarks."""

import json
import secrets
import socket
import subprocess
from pathlib import Path
from typing import Any

COMMAND_TIMEOUT = 180


def create_secret_file(directory: Path) -> Path:
    path = directory / "secret"
    path.touch(0o600)
    path.write_text(secrets.token_hex(16))
    return path


def is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


class NodeGroup:
    """The nodes and the router of one `alate cluster start`.

    `command` is the executable, after any prefix such as taskset or nsenter. `environment` defaults
    to that of this process.
    """

    def __init__(self, command: list[str], directory: Path,
                 environment: dict[str, str] | None = None) -> None:
        self.directory = directory
        self._command = command
        self._environment = environment
        self._has_started = False

    def _run_cluster_command(self, action: str, *arguments: str) -> bytes:
        command = [*self._command, "cluster", action, f"--dir={self.directory}", *arguments]
        return subprocess.check_output(command, env=self._environment, timeout=COMMAND_TIMEOUT)

    def start_nodes(self, node_count: int, base_port: int, *options: str) -> None:
        self._has_started = True
        self._run_cluster_command("start", f"--nodes={node_count}", f"--base-port={base_port}",
                                  *options)

    def get_status(self) -> Any:
        """Returns the output of `alate cluster status --json`."""
        return json.loads(self._run_cluster_command("status", "--json"))

    def get_pids(self) -> dict[str, int]:
        """Maps the name of each running node, and then "router", to its OS pid."""
        status = self.get_status()
        entries = [*status["nodes"], {**status["router"], "name": "router"}]
        return {entry["name"]: entry["os_pid"] for entry in entries
                if entry["up"] or entry.get("paused")}

    def restart_node(self, name: str) -> None:
        self._run_cluster_command("restart", name)

    def close(self) -> None:
        if self._has_started:
            self._run_cluster_command("stop")
