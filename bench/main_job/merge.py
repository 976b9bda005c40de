#!/usr/bin/python3
"""Prints one report from the --json files of the drivers of a run, with that of driver 0 first.

The exit status is 1 if any driver found a problem.
"""

import argparse
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

from report import Report


def merge_reports(paths: list[Path]) -> Report:
    merged = Report()
    histograms: dict[tuple[str, str, float | None], Counter[float]] = defaultdict(Counter)
    for path in paths:
        report = json.loads(path.read_text())
        merged.problems += report["problems"]
        for row in report["rows"]:
            histograms[row["name"], row["phase"], row["target_ms"]].update(dict(row["histogram"]))
        for name, value in report["figures"].items():
            if name.startswith("server "):  # Every driver measures the same servers.
                merged.figures.setdefault(name, value)
            else:
                merged.figures[name] = merged.figures.get(name, 0) + value
    for (name, phase, target_ms), histogram in histograms.items():
        merged.add_row(name, phase, histogram, target_ms)
    return merged


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+", metavar="JSON_FILE")
    report = merge_reports(parser.parse_args().paths)
    print(report.format_text())
    return 1 if report.problems else 0


if __name__ == "__main__":
    sys.exit(main())
