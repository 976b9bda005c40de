#!/usr/bin/env python3
"""Measures messaging between two nodes, and the cost of an idle node, over each network path.

Prints one JSON line per path and metric, with the median, minimum and maximum of the repeats.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tools/testbed"))
from testbed import NodeGroup, create_secret_file  # noqa: E402

PROGRAM_PATH = Path(__file__).with_name("node_pair.scm")
PATHS = ("tcp", "same_machine", "routed")
BENCHMARKS = ("throughput", "scatter", "many_pairs", "round_trip", "remote_spawn", "idle")
IDLE_SECONDS = 15


class NodePair(ExitStack):
    """Two servers on loopback: separate nodes, one cluster of two, or two clusters of one."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__()
        self.executable = str(arguments.alate)
        self.base_port = int(arguments.base_port)
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        secret_path = create_secret_file(self.directory)
        self.options = ["--secret-file", str(secret_path), "--threads", str(arguments.threads)]
        self.address = f"127.0.0.1:{self.base_port}"
        self.pids: list[int] = []  # The first is a node; routers are included.
        self.start_seconds = 0.0

    def start_servers(self, path: str) -> None:
        for index in range(1 if path == "same_machine" else 2):
            join_options = ["--join", self.address] if index > 0 else []
            start_time = time.monotonic()
            if path == "tcp":
                self.start_node(index, join_options)
            else:
                self.start_cluster(index, 2 if path == "same_machine" else 1, join_options)
            self.start_seconds = time.monotonic() - start_time

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output([self.executable, *arguments], text=True)

    def start_node(self, index: int, join_options: list[str]) -> None:
        process = self.enter_context(subprocess.Popen(
            [self.executable, "node", "--name", f"n{index}", "--listen",
             f"127.0.0.1:{self.base_port + index}", *join_options, *self.options],
            stderr=subprocess.PIPE, text=True))
        self.callback(process.kill)
        if not any("event=node_ready" in line for line in process.stderr or []):
            raise RuntimeError(f"node n{index} did not start; is --base-port free?")
        self.pids.append(process.pid)

    def start_cluster(self, index: int, node_count: int, join_options: list[str]) -> None:
        group = NodeGroup([self.executable], self.directory / str(index))
        self.callback(group.close)
        group.start_nodes(node_count, self.base_port + index, f"--name-prefix=m{index}n",
                          *join_options, *self.options)
        self.pids += group.get_pids().values()

    def run_program(self, benchmark: str) -> dict[str, float]:
        initial_cpu_seconds = read_cpu_seconds(self.pids)
        output = self.run_command("run", "--connect", self.address, *self.options,
                                  str(PROGRAM_PATH), "--", benchmark)
        results = {name: float(value) for name, value in map(str.split, output.splitlines())}
        if message_count := results.pop("message_count", None):
            cpu_seconds = read_cpu_seconds(self.pids) - initial_cpu_seconds
            results["messages_per_cpu_second"] = message_count / cpu_seconds
        return results

    def measure_idle_node(self) -> dict[str, float]:
        time.sleep(2)
        initial_cpu_seconds = read_cpu_seconds(self.pids[:1])
        time.sleep(IDLE_SECONDS)
        cpu_seconds = read_cpu_seconds(self.pids[:1]) - initial_cpu_seconds
        page_count = int(Path(f"/proc/{self.pids[0]}/statm").read_text().split()[1])
        return {"idle_cpu_percent": 100 * cpu_seconds / IDLE_SECONDS,
                "idle_resident_mb": page_count * os.sysconf("SC_PAGE_SIZE") / 1e6,
                "start_and_join_ms": 1000 * self.start_seconds}


def read_cpu_seconds(pids: list[int]) -> float:
    return sum(int(path.read_text().split()[0]) / 1e9
               for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--alate", default="build/alate", help="the executable")
    parser.add_argument("--paths", nargs="+", choices=PATHS, default=PATHS)
    parser.add_argument("--benchmarks", nargs="+", choices=BENCHMARKS, default=BENCHMARKS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--threads", type=int, default=1, help="worker threads per node")
    parser.add_argument("--base-port", type=int, default=7900, help="the first of two free ports")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    for path in arguments.paths:
        samples = defaultdict(list)
        for benchmark in arguments.repeats * arguments.benchmarks:
            with NodePair(arguments) as pair:
                pair.start_servers(path)
                is_idle = benchmark == "idle"
                results = pair.measure_idle_node() if is_idle else pair.run_program(benchmark)
            for metric, value in results.items():
                samples[metric].append(float(f"{value:.3g}"))
        for metric, values in samples.items():
            print(json.dumps({"path": path, "metric": metric, "median": statistics.median(values),
                              "min": min(values), "max": max(values)}), flush=True)


if __name__ == "__main__":
    main()
