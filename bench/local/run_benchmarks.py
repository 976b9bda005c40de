#!/usr/bin/env python3
"""Runs the benchmarks of messaging.scm and patterns.scm, and prints each median and range."""

import argparse
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
MESSAGING_CASES = [("spawn_idle", 1), ("spawn_exit", 1), ("ping_pong", 1), ("ring", 1),
                   ("pairs8", 1), ("pairs8", 8), ("pairs1000", 1), ("pairs1000", 8), ("fan_in", 8),
                   ("call", 1), ("timers", 1)]
PATTERNS = ["server", "selective", "records", "floats", "timeouts", "fan_out", "cold", "pipeline",
            "monitors", "scatter_gather", "state", "sleepers"]
CASES = MESSAGING_CASES + [(name, thread_count) for name in PATTERNS for thread_count in (1, 8)]


def measure_commands(commands: dict[str, list[str]], thread_count: int, repeat_count: int) -> None:
    """Runs the command of each system in turn, `repeat_count` times."""
    samples: dict[tuple[str, str, str], list[int]] = defaultdict(list)
    for _ in range(repeat_count):
        for system, command in commands.items():
            for line in subprocess.check_output(command, text=True).splitlines():
                name, value, unit = line.split()
                samples[name, system, unit].append(int(value))
    for (name, system, unit), values in samples.items():
        print(f"{name:<16} {system:<6} threads={thread_count} {statistics.median(values):>12,.0f}"
              f" {unit} ({min(values):,} to {max(values):,})", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--alate", default=str(DIRECTORY.parents[1] / "build/alate"))
    parser.add_argument("--erlang", action="store_true", help="also run patterns.erl")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", nargs="+", choices=sorted({name for name, _ in CASES}))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as module_directory:
        if arguments.erlang:
            subprocess.check_call(["erlc", "-o", module_directory, DIRECTORY / "patterns.erl"])
        for benchmark, thread_count in CASES:
            if arguments.only and benchmark not in arguments.only:
                continue
            program = DIRECTORY / ("patterns.scm" if benchmark in PATTERNS else "messaging.scm")
            commands = {"alate": [arguments.alate, "run", "--threads", str(thread_count),
                                  str(program), "--", benchmark]}
            if arguments.erlang and benchmark in PATTERNS:
                commands["erlang"] = ["erl", "-noshell", "-pa", module_directory,
                                      "+S", str(thread_count), "+P", "1048576",
                                      "-s", "patterns", "main", benchmark, "-s", "erlang", "halt"]
            measure_commands(commands, thread_count, arguments.repeats)


if __name__ == "__main__":
    main()
