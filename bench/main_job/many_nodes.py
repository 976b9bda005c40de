#!/usr/bin/python3
"""Measures a large temporary cluster on this host: start, idle cost, client attach, a hot cell, a
large graph, symbol and code churn, heartbeats between all pairs, and the report of a failure.

Every answer is checked. The graph needs --nodes times --graph-mb of memory.
"""

import argparse
import os
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

from clients import ClientPool
from local_cluster import LocalCluster

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
SCENARIOS = ("idle", "hot-cell", "graph", "churn", "all-pairs", "failure")
# A node that relays the graph to three others queues a window for each, whatever the graph's size.
RELAY_BUFFER_ALLOWANCE_MB = 40


def read_cpu_seconds(pids: list[int]) -> float:
    # Linux encodes the CPU-time clock of a process in this way; see clock_getcpuclockid(3).
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def read_proportional_megabytes(pids: list[int]) -> float:
    """Returns the total PSS, in which a page that several processes map counts once."""
    rollups = (Path(f"/proc/{pid}/smaps_rollup").read_text().split() for pid in pids)
    return sum(int(words[words.index("Pss:") + 1]) for words in rollups) * 1024 / 1e6


def report_figure(name: str, value: float, unit: str) -> None:
    print(f"{name}: {value:.4g} {unit}", flush=True)


class Benchmark:
    def __init__(self, options: argparse.Namespace, stack: ExitStack):
        self.options = options
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(closing(LocalCluster(options.alate, directory)))
        start_time = time.monotonic()
        cluster.start_nodes(options.nodes, options.machines, cores_per_machine=0)
        self.connect_options = [f"--connect={cluster.addresses[0]}",
                                f"--secret-file={cluster.secret_file}"]
        self.pool = stack.enter_context(closing(ClientPool(
            [options.alate, "repl", *self.connect_options],
            f'(load "{Path(__file__).resolve().with_suffix(".scm")}")')))
        self.client = self.pool.start_client("observer")
        self.pool.evaluate(self.client, f"(wait-for-membership {options.nodes})")
        report_figure("start, until all nodes list all", time.monotonic() - start_time, "s")
        machine_pids = [machine.get_pids() for machine in cluster.machines]
        self.router_pids = [pids.pop("router") for pids in machine_pids]
        self.node_pids = {name: pid for pids in machine_pids for name, pid in pids.items()}
        report_figure("CPU time of the start",
                      read_cpu_seconds([*self.router_pids, *self.node_pids.values()]), "s")

    def run_client(self, command: str, *arguments: str) -> None:
        subprocess.run([self.options.alate, command, *self.connect_options, *arguments],
                       cwd=REPOSITORY_ROOT, check=True)

    def report_steady_cost(self) -> None:
        time.sleep(self.options.sample_seconds)  # Lets the previous step's traffic end.
        groups = {"node": list(self.node_pids.values()), "router": self.router_pids}
        initial_seconds = {name: read_cpu_seconds(pids) for name, pids in groups.items()}
        time.sleep(self.options.sample_seconds)
        for name, pids in groups.items():
            cores = (read_cpu_seconds(pids) - initial_seconds[name]) / self.options.sample_seconds
            report_figure(f"CPU per {name}", 100 * cores / len(pids), "% of a core")
        for name, pids in groups.items():
            report_figure(f"PSS per {name}", read_proportional_megabytes(pids) / len(pids), "MB")

    def measure_idle(self) -> None:
        self.report_steady_cost()
        start_time = time.monotonic()
        self.run_client("eval", f"(unless (= (length (nodes)) {self.options.nodes}) (exit 1))")
        report_figure("client attach and exit", 1000 * (time.monotonic() - start_time), "ms")
        report_figure("client PSS", read_proportional_megabytes([self.client.process.pid]), "MB")

    def measure_all_pairs(self) -> None:
        request = self.pool.start_request(
            self.client, f"(monitor-all-pairs {2 * self.options.sample_seconds})")
        self.report_steady_cost()
        [false_report_count] = self.pool.wait_for_numbers(request)
        if false_report_count:
            raise RuntimeError(f"{false_report_count:g} nodes reported a live node as down")

    def measure_failure(self) -> None:
        name, pid = max(self.node_pids.items())
        request = self.pool.start_request(self.client, f"(observe-failure '{name})")
        [pause_time] = self.pool.evaluate(self.client, "(wait-for-monitors)")
        os.kill(pid, signal.SIGSTOP)
        first_time, last_time = self.pool.wait_for_numbers(request)
        if first_time < pause_time:
            raise RuntimeError(f"node {name} was reported as down before it was paused")
        report_figure("first report of a paused node", first_time - pause_time, "s")
        report_figure("last report of a paused node", last_time - pause_time, "s")

    def run_scenario(self, name: str) -> None:
        print(f"== {name}", flush=True)
        start_time = time.monotonic()
        match name:
            case "idle":
                self.measure_idle()
            case "hot-cell":
                self.run_client("run", "bench/hot_cell.scm", "--",
                                str(self.options.processes), "50")
            case "graph":
                self.run_client("run", "bench/sending/large_graph.scm", "--", "closures",
                                "--closures", str(self.options.processes),
                                "--megabytes", str(self.options.graph_mb),
                                "--allowance-mb", str(RELAY_BUFFER_ALLOWANCE_MB))
            case "churn":
                self.run_client("run", "bench/sending/symbols_and_code.scm", "--", "exchange")
            case "all-pairs":
                self.measure_all_pairs()
            case "failure":
                self.measure_failure()
        report_figure("duration of the scenario", time.monotonic() - start_time, "s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--alate", default=str(REPOSITORY_ROOT / "build/alate"))
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--machines", type=int, default=1, help="routers, each with its own nodes")
    parser.add_argument("--processes", type=int, default=20_000,
                        help="processes that capture the cell or the graph")
    parser.add_argument("--graph-mb", type=int, default=50)
    parser.add_argument("--sample-seconds", type=float, default=6, help="length of a CPU sample")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    options = parser.parse_args()
    with ExitStack() as stack:
        benchmark = Benchmark(options, stack)
        for name in SCENARIOS:
            if name in options.scenarios:
                benchmark.run_scenario(name)


if __name__ == "__main__":
    main()
