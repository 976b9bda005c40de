#!/usr/bin/env python3
"""Times the built-in procedures in Alate and Chez Scheme alternately, and prints a table."""

import argparse
import statistics
import subprocess
from collections import defaultdict
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
Timings = dict[str, list[list[float]]]


def record_run(command: list[str], timings: Timings, checksums: dict[str, str]) -> None:
    """Runs `command`, appends its times to `timings`, and compares its results with `checksums`."""
    for line in subprocess.check_output(command, cwd=DIRECTORY, text=True).splitlines():
        name, checksum, *nanoseconds = line.split()
        if checksums.setdefault(name, checksum) != checksum:
            raise SystemExit(f"{name}: checksum {checksum} differs from {checksums[name]}")
        timings[name].append([float(value) for value in nanoseconds])


def format_medians(runs: list[list[float]]) -> str:
    return " / ".join(f"{statistics.median(values):.1f}" for values in zip(*runs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--alate", type=Path, default=DIRECTORY.parents[1] / "build/alate")
    parser.add_argument("--chez", default="chezscheme")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--case", help="run only the case with this name")
    options = parser.parse_args()
    selection = [options.case] if options.case else []
    alate: Timings = defaultdict(list)
    chez: Timings = defaultdict(list)
    checksums: dict[str, str] = {}
    for _ in range(options.repeats):
        record_run([str(options.alate.resolve()), "run", "alate.scm", "--", *selection],
                   alate, checksums)
        record_run([options.chez, "--script", "chez.scm", *selection], chez, checksums)
    print("Median nanoseconds per element, for 2,000 / 20,000 / 200,000 elements\n")
    print("| Case | Alate | Chez |\n| --- | --- | --- |")
    for name, runs in alate.items():
        print(f"| {name} | {format_medians(runs)} | {format_medians(chez[name])} |")


if __name__ == "__main__":
    main()
