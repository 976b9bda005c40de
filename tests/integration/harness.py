"""Drives real `alate` processes. The fixtures in conftest.py create these objects."""

import os
import queue
import select
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from testbed import NodeGroup, PortAllocator, create_secret_file, send_signal

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
EXECUTABLE = str(Path(os.environ.get("ALATE", REPOSITORY_ROOT / "build/alate")).resolve())
IS_SANITIZED = any(name in Path(EXECUTABLE).read_bytes() for name in (b"libasan", b"libtsan"))
DEFAULT_TIMEOUT = 120


def record_call_results(function):
    """Calls `function`, and returns a line with the result of each call that it makes."""
    lines = []

    def record_result(frame, event, value):
        if event == "return" and frame.f_back.f_code is getattr(function, "__code__", None):
            lines.append(f"{frame.f_code.co_name} returned {value!r:.1000}")

    sys.setprofile(record_result)
    try:
        function()
    finally:
        sys.setprofile(None)
    return lines


def wait_until(predicate, timeout=30, interval=0.05):
    """Returns the first true result of `predicate`; fails after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, "\n".join(
            [f"the predicate was false for {timeout} s; in one more call:",
             *record_call_results(predicate)[-10:]])
        time.sleep(interval)
    return result


def is_process_running(pid):
    """Returns whether `pid` has a live thread. Its main thread can be a zombie before the others
    have exited, and the last one releases its locks and sockets."""
    try:
        descriptor = os.pidfd_open(pid)
    except ProcessLookupError:
        return False
    with open(descriptor, "rb", buffering=0) as exit_event:
        return not select.select([exit_event], [], [], 0)[0]


def pause_process(process):
    """Stops the Popen `process`, and returns once none of its threads can run."""
    send_signal([process.pid], signal.SIGSTOP)


def kill_processes(pids):
    """Kills `pids` so that none sees the end of another, and waits until they have exited."""
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        send_signal(pids, signal_number)
    wait_until(lambda: not any(map(is_process_running, pids)))


class Repl:
    """A piped `alate repl`, or any other command whose output is read line by line."""

    def __init__(self, process):
        self.process = process
        self._output_lines = self._start_reader(process.stdout)
        self._error_lines = self._start_reader(process.stderr)
        self._errors = ""

    @staticmethod
    def _start_reader(stream):
        lines = queue.Queue()

        def copy_lines():
            for line in stream:
                lines.put(line)
            lines.put("")

        threading.Thread(target=copy_lines, daemon=True).start()
        return lines

    def send_input(self, source):
        """Writes `source` without waiting for a result."""
        self.process.stdin.write(source + "\n")
        self.process.stdin.flush()

    def read_line(self, timeout=DEFAULT_TIMEOUT):
        try:
            line = self._output_lines.get(timeout=timeout)
        except queue.Empty:
            raise AssertionError(f"no output in {timeout} s; stderr: {self.get_errors()}") from None
        assert line, f"stdout was closed; stderr: {self.get_errors()}"
        return line.rstrip("\n")

    def evaluate(self, source, timeout=DEFAULT_TIMEOUT):
        """Evaluates the forms in `source` and returns their stdout; errors go to get_errors()."""
        marker = "end-of-evaluation"
        self.send_input(f"{source}\n'{marker}")
        lines = [self.read_line(timeout)]
        while not lines[-1].endswith(marker):
            lines.append(self.read_line(timeout))
        return "\n".join(lines).removesuffix(marker).strip()

    def get_errors(self):
        """Returns all stderr text received so far."""
        while not self._error_lines.empty():
            self._errors += self._error_lines.get()
        return self._errors

    def wait_for_error(self, text, timeout=30):
        wait_until(lambda: text in self.get_errors(), timeout)

    def close(self):
        """Ends the input and returns the exit status."""
        self.process.stdin.close()
        return self.process.wait(DEFAULT_TIMEOUT)


class ClientRunner:
    """Starts client commands with fixed `client_options`."""

    def __init__(self, alate, client_options):
        self.alate = alate
        self.client_options = client_options

    def run_client(self, command, *arguments, **keywords):
        """Runs a client command, such as `drain`; `keywords` are those of run_command()."""
        return self.alate.run_command(command, *self.client_options, *arguments, **keywords)

    def evaluate(self, source, *options, timeout=DEFAULT_TIMEOUT):
        """Returns the stripped stdout of `alate eval`, which must succeed."""
        return self.run_client("eval", *options, source, timeout=timeout).stdout.strip()

    def run_program(self, source, *options, **keywords):
        """Runs `source` as a file and returns the CompletedProcess."""
        path = self.alate.create_path("program.scm")
        path.write_text(source)
        return self.run_client("run", path, *options, **keywords)

    def start_repl(self, *options):
        repl = Repl(self.alate.start_process("repl", *self.client_options, *options))
        self.alate.repls.append(repl)
        return repl


class Server(ClientRunner):
    """One `alate node` process."""

    def __init__(self, alate, process, address, log_path):
        super().__init__(alate, ["--connect", address])
        self.process = process
        self.address = address
        self.log_path = log_path


class Cluster(ClientRunner):
    """The nodes of one `alate cluster start` per simulated machine."""

    def __init__(self, alate):
        super().__init__(alate, [])
        self.machines = []
        self.address = ""  # The first node of each machine, separated by commas.
        self._paused_pids = {}

    @property
    def directories(self):
        return [machine.directory for machine in self.machines]

    def add_machine(self, node_count, *options):
        machine = NodeGroup([EXECUTABLE], self.alate.create_path("cluster"), self.alate.environment)
        base_port = self.alate.allocate_ports(node_count)
        join_options = ["--join", self.address] if self.address else []
        self.machines.append(machine)
        machine.start_nodes(node_count, base_port, *join_options, *map(str, options))
        self.address = f"{self.address},127.0.0.1:{base_port}".lstrip(",")
        self.client_options = ["--connect", self.address]

    def get_nodes(self):
        """Maps each name to its `address`, `os_pid`, `up` and `directory`."""
        return {node["name"]: {**node, "directory": machine.directory}
                for machine in self.machines for node in machine.get_status()["nodes"]}

    def get_router_pid(self, machine_index=0):
        return self.machines[machine_index].get_status()["router"]["os_pid"]

    def signal_node(self, name, signal_number):
        send_signal([self.get_nodes()[name]["os_pid"]], signal_number)

    def kill_node(self, name):
        pid = self.get_nodes()[name]["os_pid"]
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not is_process_running(pid))

    def pause_node(self, name):
        """Returns once every thread has stopped, which on a busy machine is not at once."""
        self._paused_pids[name] = self.get_nodes()[name]["os_pid"]
        send_signal([self._paused_pids[name]], signal.SIGSTOP)

    def resume_node(self, name):
        """Undoes pause_node(). It starts no `cluster status`, which would prolong the pause."""
        os.kill(self._paused_pids.pop(name), signal.SIGCONT)

    def restart_node(self, name):
        directory = self.get_nodes()[name]["directory"]
        self.machines[self.directories.index(directory)].restart_node(name)

    def read_log(self, name):
        return (self.get_nodes()[name]["directory"] / f"{name}.log").read_text()

    def stop(self):
        for machine in self.machines:
            with suppress(subprocess.CalledProcessError):  # Its start may have failed.
                machine.close()


class Alate(ClientRunner):
    """Runs `alate` with a private home directory and secret, and stops all that it started."""

    def __init__(self, directory):
        super().__init__(self, [])
        self.directory = directory
        self.secret_path = create_secret_file(directory)
        self.environment = {key: value for key, value in os.environ.items()
                            if not key.startswith("XDG_")}
        self.environment.update(HOME=str(directory), ALATE_SECRET_FILE=str(self.secret_path))
        self.repls = []
        self._path_count = 0
        self._processes = []
        self._clusters = []
        self._ports = PortAllocator()

    def create_path(self, suffix):
        self._path_count += 1
        return self.directory / f"{self._path_count}-{suffix}"

    def allocate_ports(self, count=1):
        """Returns the first of `count` consecutive free ports that no concurrent test uses."""
        return self._ports.allocate_ports(count)

    def run_command(self, *arguments, check=True, input="", timeout=DEFAULT_TIMEOUT):
        """Runs `alate ARGUMENTS` in the repository root. With `check`, it must exit with 0."""
        result = subprocess.run([EXECUTABLE, *map(str, arguments)], input=input, text=True,
                                capture_output=True, timeout=timeout, env=self.environment,
                                cwd=REPOSITORY_ROOT)
        assert not check or result.returncode == 0, (
            f"{result.args} exited with {result.returncode}:\n{result.stdout}\n{result.stderr}")
        return result

    def start_process(self, *arguments, output=subprocess.PIPE):
        """Starts `alate ARGUMENTS` in the background and returns its Popen."""
        process = subprocess.Popen([EXECUTABLE, *map(str, arguments)], stdin=subprocess.PIPE,
                                   stdout=output, stderr=output, text=True, env=self.environment,
                                   cwd=REPOSITORY_ROOT)
        self._processes.append(process)
        return process

    def start_node(self, name, *options, port=None, thread_count=2):
        """Starts `alate node` and waits until it has joined."""
        address = f"127.0.0.1:{port or self.allocate_ports()}"
        log_path = self.create_path(f"{name}.log")
        with log_path.open("w") as log:
            process = self.start_process("node", "--name", name, "--listen", address,
                                         "--threads", thread_count, *options, output=log)
        wait_until(lambda: process.poll() is not None or "event=node_ready" in log_path.read_text())
        assert process.poll() is None, log_path.read_text()
        return Server(self, process, address, log_path)

    def start_cluster(self, node_count, *options, machine_count=1, thread_count=2):
        """Starts `node_count` nodes on each of `machine_count` simulated machines.

        With one machine the names are n0, n1, ...; with several they are a0, a1, ..., b0, ...,
        and the --machine labels are a, b, ...
        """
        cluster = Cluster(self)
        self._clusters.append(cluster)
        for index in range(machine_count):
            label = chr(ord("a") + index)
            naming = ["--name-prefix", label, "--machine", label] if machine_count > 1 else []
            cluster.add_machine(node_count, "--threads", thread_count, *naming, *options)
        return cluster

    def format_diagnostics(self):
        """Returns the start of each REPL's stderr and the end of each node's log."""
        errors = [f"stderr of REPL {index}:\n{repl.get_errors()[:1500]}"
                  for index, repl in enumerate(self.repls) if repl.get_errors()]
        paths = sorted([*self.directory.glob("*.log"), *self.directory.glob("*/*.log")])
        logs = [f"{path}:\n{path.read_text(errors='replace')[-1500:]}" for path in paths]
        return "\n".join(errors[:10] + logs[:10])

    def close(self):
        """Stops every process, and fails if a server's log has a sanitizer or assertion report."""
        for process in self._processes:
            process.kill()
            process.wait()
        for cluster in self._clusters:
            cluster.stop()
        self._ports.close()
        for path in list(self.directory.rglob("data/etcd")):  # Each preallocates 128 MB.
            shutil.rmtree(path, ignore_errors=True)
        for path in self.directory.rglob("*.log"):
            text = path.read_text(errors="replace")
            for marker in ("Sanitizer", "runtime error:", "internal error:"):
                assert marker not in text, f"{path}:\n{text[-8000:]}"
