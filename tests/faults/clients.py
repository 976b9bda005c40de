"""The client processes that run workload/main.scm."""

import json
import subprocess
import time
from pathlib import Path

WORKLOAD_PATH = Path(__file__).resolve().parent / "workload/main.scm"


class ClientGroup:
    def __init__(self, options, network):
        self.processes = {}
        self._options = options
        self._network = network
        self._directory = options.history_directory
        self._run_id = time.time_ns() // 1_000_000  # Dataset and job names are write-once.

    def _format_settings(self, name):
        options = self._options
        return f"""((client-name "{name}") (run-id {self._run_id}) (seed {options.seed})
                    (history-directory {json.dumps(str(self._directory), ensure_ascii=False)})
                    (round-duration {options.round_duration}) (concurrency {options.concurrency})
                    (operation-interval {options.operation_interval})
                    (hot-cell-processes {options.hot_cell_processes})
                    (graph-vertices {options.graph_vertices})
                    (dataset-mb {options.dataset_mb}) (client-memory-mb {options.client_memory_mb})
                    (workloads ({" ".join(options.workloads)})))"""

    def start_client(self, name, addresses, secret_file):
        """Returns once the client has connected."""
        _, prefix = self._network.add_host(name)
        memory_mb = self._options.client_memory_mb
        command = [*prefix, self._options.alate, "run", f"--connect={addresses}",
                   *([f"--secret-file={secret_file}"] if secret_file else []),
                   *([f"--max-memory={memory_mb}M"] if memory_mb else []),
                   WORKLOAD_PATH, "--", self._format_settings(name)]
        console_path = self._directory / f"{name}.console"
        log_path = self._directory / f"{name}.log"
        with console_path.open("w") as console, log_path.open("w") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=console,
                                       stderr=log)
        self.processes[name] = process
        deadline = time.monotonic() + self._options.timeout
        while console_path.stat().st_size == 0:
            if process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"{name} did not start: {log_path.read_text()}")
            time.sleep(0.05)

    def finish_workloads(self):
        """Requests the final rounds. Returns a message for each client that did not exit with 0."""
        (self._directory / "stop").touch()
        # The current and the final round each last up to twice the mean duration.
        timeout = self._options.timeout + 4 * self._options.round_duration
        deadline = time.monotonic() + timeout
        failures = []
        for name, process in self.processes.items():
            try:
                if status := process.wait(max(0, deadline - time.monotonic())):
                    failures.append(f"{name} exited with status {status}")
            except subprocess.TimeoutExpired:
                failures.append(f"{name} did not finish in {timeout} s")
        return failures

    def close(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
