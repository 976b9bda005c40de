#!/usr/bin/python3
"""Measures a service on a temporary local cluster: ticks, calls beside them, and then sums.

With --event, the cluster changes after a third of the duration. A paused machine never resumes, and
the others' ticks are checked. The exit status is 1 if a request failed or a tick was miscounted.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from clients import Client, ClientPool
from local_cluster import LocalCluster
from report import DURABLE_TICK_TARGET_MS, Report

SAMPLE_COUNT = 12
CALLED_KEY_COUNT = 32


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--alate", default=str(Path(__file__).resolve().parents[2] / "build/alate"))
    parser.add_argument("--machines", type=int, default=4, help="each runs one node")
    parser.add_argument("--machine-cores", type=int, default=2, help="0 pins no machine")
    parser.add_argument("--round-trip-ms", type=float, default=0)
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--rate", type=float, default=600_000, help="sends per second")
    parser.add_argument("--call-rate", type=float, default=16, help="calls per second")
    parser.add_argument("--duration", type=float, default=30, help="seconds")
    parser.add_argument("--event", choices=("pause", "drain", "join"))
    parser.add_argument("--sum-positions", type=int, nargs="*", default=(2000, 100_000))
    return parser.parse_args()


def measure_replica_bytes(directory: Path) -> int:
    byte_count = 0
    for path in directory.glob("m*/data/files/**/*"):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


class Benchmark:
    def __init__(self, options: argparse.Namespace, stack: ExitStack):
        self.options = options
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.cluster = stack.enter_context(closing(
            LocalCluster(options.alate, directory, options.round_trip_ms / 1000)))
        self.cluster.start_nodes(options.machines, options.machines, options.machine_cores)
        stack.callback(self.cluster.set_last_machine_paused, False)
        self.client_options = [f"--connect={self.cluster.addresses[0]}",
                               f"--secret-file={self.cluster.secret_file}"]
        self.pool = stack.enter_context(closing(
            ClientPool([options.alate, "repl", *self.client_options], "")))
        self.client: Client = self.pool.start_client("market-data")
        self.report = Report()

    def start_event(self) -> None:
        options = self.options
        if options.event == "pause":
            self.cluster.set_last_machine_paused(True)
        elif options.event == "join":
            self.cluster.add_machine(1, options.machine_cores)
        elif options.event == "drain":
            subprocess.run([options.alate, "drain", *self.client_options,
                            f"m{options.machines - 1}n0"], check=True)

    def print_sample(self, elapsed_time: float) -> None:
        top = subprocess.run([self.options.alate, "top", "--json", *self.client_options],
                             capture_output=True)
        nodes = json.loads(top.stdout)["nodes"]
        catalog = self.cluster.machines[0].directory / "data/etcd/member/snap/db"
        print(f"{elapsed_time:6.0f} s: servers "
              f"{sum(node.get('memory_bytes') or 0 for node in nodes) / 1e6:.0f} MB, files "
              f"{measure_replica_bytes(self.cluster.directory) / 1e6:.0f} MB, catalog "
              f"{catalog.stat().st_size / 1e6:.0f} MB", flush=True)

    def run_ticks(self) -> None:
        options, pool, client = self.options, self.pool, self.client
        duration = options.duration
        event_time = duration / 3 if options.event else duration
        pool.evaluate(client, f"(start-service-positions! {options.keys})")
        initial_cpu_seconds, _ = pool.evaluate(client, "(measure-servers)")
        pool.evaluate(client, f"(start-ticks! {options.rate:f} 0.005 {duration} {event_time} "
                              f"{duration})")
        calls = pool.start_request(client, f"(measure-service-calls {CALLED_KEY_COUNT} "
                                           f"{options.call_rate / CALLED_KEY_COUNT} {duration})")
        start_time = time.monotonic()
        for index in range(1, SAMPLE_COUNT + 1):
            time.sleep(max(0, start_time + duration * index / SAMPLE_COUNT - time.monotonic()))
            self.print_sample(time.monotonic() - start_time)
            if index == SAMPLE_COUNT // 3:
                self.start_event()
        figures = self.report.figures
        if not options.event:
            cpu_seconds, _ = pool.evaluate(client, "(measure-servers)")
            figures["server cores busy"] = (cpu_seconds - initial_cpu_seconds) / duration
        median, *slowest_calls = pool.wait_for_numbers(calls)
        figures["median call ms"] = median * 1000
        print("slowest call of each key, ms:",
              *(round(seconds * 1000) for seconds in sorted(slowest_calls)))
        allows_loss = "#t" if options.event == "pause" else "#f"
        self.report.add_ticks(pool.evaluate(client, f"(collect-tick-reports {allows_loss})"),
                              duration, 0, DURABLE_TICK_TARGET_MS)

    def run_sums(self) -> None:
        for count in self.options.sum_positions:
            medians = self.pool.evaluate(self.client, f"(measure-service-sum {count})")
            for name, seconds in zip(("dataset-sum", "service-sum"), medians):
                self.report.figures[f"{name} of {count} positions, ms"] = seconds * 1000


def main() -> int:
    with ExitStack() as stack:
        benchmark = Benchmark(parse_options(), stack)
        if benchmark.options.keys:
            benchmark.run_ticks()
        benchmark.run_sums()
    print(benchmark.report.format_text())
    return 1 if benchmark.report.problems else 0


if __name__ == "__main__":
    sys.exit(main())
