#!/usr/bin/python3
"""Upgrades three machines that an earlier release has filled, backs them up, and restores them.

The earlier release is stopped while it has running jobs and a client that puts datasets. Every
confirmed value must then be readable on the upgraded cluster, and on the restored one.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY_ROOT / "tools/testbed"))
from testbed import NodeGroup, PortAllocator, create_secret_file, send_signal  # noqa: E402

TIMEOUT = 600
LOAD_WORKLOAD = '(load "tests/upgrade/workload.scm")'
PUT_CONTINUOUSLY = """(do ((index 0 (+ index 1))) (#f)
                        (dataset-put! (list '{prefix} index) (make-f64vector 3000 (inexact index)))
                        (display index) (newline) (flush-output-port))"""
CHECK_PUTS = """(for-each (lambda (index)
                            (check-equal (with-dataset (list '{prefix} index) mean)
                                         (inexact index)))
                          (iota {put_count}))"""


class Cluster:
    """Three machines of two nodes each, which are started as in docs/operations.md."""

    def __init__(self, directory: Path, ports: PortAllocator, cleanup: ExitStack) -> None:
        self._directory = directory
        self._base_ports = [ports.allocate_ports(2) for _ in range(3)]
        self._addresses = [f"127.0.0.1:{port}" for port in self._base_ports]
        self._cleanup = cleanup
        self._executable = ""
        self._machines: list[NodeGroup] = []
        cleanup.callback(self.stop_machines, "stop")

    def start_machines(self, executable: Path) -> None:
        self._executable = str(executable.resolve())
        for index, label in enumerate("abc"):
            self._machines.append(NodeGroup([self._executable], self._directory / label))
            self._machines[-1].start_nodes(
                2, self._base_ports[index], "--threads=2", f"--machine={label}",
                f"--name-prefix={label}", *[f"--join={self._addresses[0]}"] * (index > 0))

    def stop_machines(self, method: str) -> None:
        if method == "kill":
            pids = [pid for machine in self._machines for pid in machine.get_pids().values()]
            for signal_number in (signal.SIGSTOP, signal.SIGKILL):
                send_signal(pids, signal_number)
        while self._machines:
            self._machines.pop(0).close()

    def _format_command(self, command: str, *arguments: str) -> list[str]:
        return [self._executable, command, f"--connect={','.join(self._addresses)}", *arguments]

    def run_client(self, command: str, *arguments: str) -> None:
        subprocess.run(self._format_command(command, *arguments), check=True, timeout=TIMEOUT)

    def start_writer(self, prefix: str) -> subprocess.Popen[bytes]:
        """Returns after the first put. The writer prints one line per confirmed put."""
        command = self._format_command("eval", PUT_CONTINUOUSLY.format(prefix=prefix))
        writer = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                                  bufsize=0)
        self._cleanup.callback(writer.kill)
        assert writer.stdout and writer.stdout.readline() == b"0\n"
        return writer


def stop_writer(writer: subprocess.Popen[bytes]) -> int:
    """Returns the number of confirmed puts."""
    writer.kill()
    return 1 + writer.communicate()[0].count(b"\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_executable", type=Path)
    parser.add_argument("new_executable", type=Path)
    parser.add_argument("--stop-method", choices=("stop", "kill"), default="stop")
    options = parser.parse_args()
    executables = options.old_executable.resolve(), options.new_executable.resolve()
    os.chdir(REPOSITORY_ROOT)
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        os.environ["ALATE_SECRET_FILE"] = str(create_secret_file(directory))
        ports = cleanup.enter_context(closing(PortAllocator()))
        source = Cluster(directory / "source", ports, cleanup)
        source.start_machines(executables[0])
        source.run_client("eval", f"{LOAD_WORKLOAD} (fill-cluster!)")
        writer = source.start_writer("old")
        time.sleep(2)
        source.stop_machines(options.stop_method)
        old_put_count = stop_writer(writer)

        source.start_machines(executables[1])
        source.run_client("eval", '(load "tests/golden/stored_services.scm")'
                                  "(create-golden-service) (service-flush 'holdings)"
                                  "(service-flush 'states)")
        writer = source.start_writer("new")
        source.run_client("backup", str(directory / "backup"))
        new_put_count = stop_writer(writer)
        target = Cluster(directory / "target", ports, cleanup)
        target.start_machines(executables[1])
        target.run_client("restore", str(directory / "backup"))

        # Only the first put of the second writer is known to precede the backup.
        for cluster, put_count in ((source, new_put_count), (target, 1)):
            cluster.run_client("eval", f"""
                {LOAD_WORKLOAD} (check-cluster {"#t" if cluster is target else "#f"})
                {CHECK_PUTS.format(prefix="old", put_count=old_put_count)}
                {CHECK_PUTS.format(prefix="new", put_count=put_count)}
                (load "tests/golden/stored_services.scm")
                (check-equal (check-golden-service) '((holdings states) #t #t #t))""")
    print(f"passed, with {old_put_count} puts during the stop and {new_put_count} in the backup")


if __name__ == "__main__":
    main()
