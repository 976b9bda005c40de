"""Starts temporary clusters on this host, for the tests and the benchmarks."""

import contextlib
import fcntl
import json
import os
import random
import secrets
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

COMMAND_TIMEOUT = 180
# A thread that waits for a hung disk takes no SIGSTOP, so its process may never stop.
HUNG_DISK_TIMEOUT = 1
RESUME_TIMEOUT = 10
UNLISTED_MACHINES_LABEL = "unlisted-machines"
PORT_BLOCK_SIZE = 200
PORT_BLOCKS = range(12000, 32000, PORT_BLOCK_SIZE)  # Below the kernel's ephemeral range.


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


class PortAllocator:
    """Takes ports from blocks that no other allocator uses until close()."""

    def __init__(self) -> None:
        self._locks = contextlib.ExitStack()
        self._free_ports = range(0)

    def allocate_ports(self, count: int = 1) -> int:
        """Returns the first of `count` consecutive free ports."""
        if count > PORT_BLOCK_SIZE:
            raise ValueError(f"count must be at most {PORT_BLOCK_SIZE}, but is {count}")
        while True:
            ports, self._free_ports = self._free_ports[:count], self._free_ports[count:]
            if len(ports) < count:
                self._lock_port_block()
            elif all(map(is_port_free, ports)):
                return ports[0]

    def _lock_port_block(self) -> None:
        first_port = random.SystemRandom().choice(PORT_BLOCKS)
        lock_directory = Path(tempfile.gettempdir()) / f"alate-test-ports-{os.getuid()}"
        lock_directory.mkdir(exist_ok=True)
        lock = (lock_directory / str(first_port)).open("w")
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            lock.close()
            return
        self._locks.enter_context(lock)
        self._free_ports = range(first_port, first_port + PORT_BLOCK_SIZE)

    def close(self) -> None:
        self._locks.close()


def _read_thread_states(pid: int) -> set[str]:
    """Returns the state letters of the threads of `pid`, omitting those that exit meanwhile."""
    states = set()
    with contextlib.suppress(OSError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError, IndexError):
                text = Path(f"/proc/{pid}/task/{thread_id}/stat").read_text()
                states.add(text.rpartition(")")[2].split()[0])
    return states


def send_signal(pids: Iterable[int], signal_number: int) -> None:
    """Ignores processes that have exited. After SIGSTOP, waits until no thread can run: the others
    continue until the thread that takes the signal has been scheduled."""
    pids = list(pids)
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)
    start_time = time.monotonic()
    for pid in pids if signal_number == signal.SIGSTOP else []:
        while not (states := _read_thread_states(pid)).isdisjoint("RS"):
            if "D" in states and time.monotonic() > start_time + HUNG_DISK_TIMEOUT:
                break
            if time.monotonic() > start_time + COMMAND_TIMEOUT:
                raise TimeoutError(f"process {pid} did not stop within {COMMAND_TIMEOUT} s")
            time.sleep(0.001)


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
        self.awaits_unlisted_machines = False  # After the last start_nodes().

    def _make_cluster_command(self, action: str, *arguments: str) -> list[str]:
        return [*self._command, "cluster", action, f"--dir={self.directory}", *arguments]

    def _run_cluster_command(self, action: str, *arguments: str) -> bytes:
        command = self._make_cluster_command(action, *arguments)
        return subprocess.check_output(command, env=self._environment, timeout=COMMAND_TIMEOUT)

    def start_nodes(self, node_count: int, base_port: int, *options: str) -> None:
        self._has_started = True
        output = self._run_cluster_command("start", f"--nodes={node_count}",
                                           f"--base-port={base_port}", *options)
        self.awaits_unlisted_machines = UNLISTED_MACHINES_LABEL.encode() in output

    def resume_alone(self) -> None:
        """Confirms to a restarted machine without --join that no other has joined.

        On a full disk no quorum follows, so the command is ended once the machine has its waiver.
        """
        command = self._make_cluster_command("resume", UNLISTED_MACHINES_LABEL)
        with subprocess.Popen(command, env=self._environment, stdout=subprocess.DEVNULL) as process:
            while process.poll() is None:
                try:
                    process.wait(RESUME_TIMEOUT)
                except subprocess.TimeoutExpired:
                    members = self.get_status()["catalog"]["members"]
                    if not any(member["awaited"] for member in members):
                        return process.terminate()
        if process.returncode != 0:
            raise subprocess.CalledProcessError(process.returncode, command)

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
