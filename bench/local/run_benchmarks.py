#!/usr/bin/env python3
"""Runs the process benchmarks of messaging.scm and prints the median and range of each result."""

import argparse
import statistics
import subprocess
from collections import defaultdict
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
CASES = [("spawn_idle", 1), ("spawn_exit", 1), ("ping_pong", 1), ("ring", 1), ("pairs8", 1),
         ("pairs8", 8), ("pairs1000", 1), ("pairs1000", 8), ("fan_in", 8), ("call", 1),
         ("timers", 1)]


def measure_case(executable: str, benchmark: str, thread_count: int, repeat_count: int) -> None:
    samples: dict[tuple[str, str], list[int]] = defaultdict(list)
    command = [executable, "run", "--threads", str(thread_count),
               str(DIRECTORY / "messaging.scm"), "--", benchmark]
    for _ in range(repeat_count):
        for line in subprocess.check_output(command, text=True).splitlines():
            name, value, unit = line.split()
            samples[name, unit].append(int(value))
    for (name, unit), values in samples.items():
        print(f"{name:<16} threads={thread_count} {statistics.median(values):>12,.0f} {unit}"
              f" ({min(values):,} to {max(values):,})", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--alate", default=str(DIRECTORY.parents[1] / "build/alate"))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", nargs="+", choices=sorted({name for name, _ in CASES}))
    arguments = parser.parse_args()
    for benchmark, thread_count in CASES:
        if not arguments.only or benchmark in arguments.only:
            measure_case(arguments.alate, benchmark, thread_count, arguments.repeats)


if __name__ == "__main__":
    main()
