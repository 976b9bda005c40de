#!/usr/bin/python3
"""Times the programs in programs/ on Alate and other Scheme systems, and checks every answer.

Systems run alternately, each run in a new process. Startup and ahead-of-time compilation are
excluded; just-in-time compilation is included.
"""

import argparse
import json
import math
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
SYSTEMS = ["alate", "alate-interpreter", "alate-eager", "chez", "gambit", "guile-interpreter"]
NATIVE_MODES = {"alate": "on", "alate-interpreter": "off", "alate-eager": "eager"}
# The size comes from standard input, so that no compiler can evaluate the call ahead of time.
MEASUREMENT = """
(let* ((size (read)) (start (get-seconds)) (answer (run-kernel size)) (end (get-seconds)))
  (for-each display (list answer " " (* 1000 (- end start)) "\\n")))
"""


def prepare_command(system: str, program: Path, alate: Path, work_directory: Path) -> list[str]:
    """Writes `program` with the driver of `system`, and returns the command that runs it."""
    driver = DIRECTORY / "drivers" / f"{system.split('-')[0]}.scm"
    source = driver.read_text() + program.read_text() + MEASUREMENT
    path = work_directory / f"{system}-{program.name}"
    # An enclosing `let` lets the peers optimize the program as one compilation unit.
    if system == "chez":
        path.write_text(f"(let ()\n{source})")
        return ["chezscheme", "--optimize-level", "2", "--script", str(path)]
    if system == "guile-interpreter":
        path.write_text(f"(use-modules (srfi srfi-9))\n(let ()\n{source})")
        return ["env", "GUILE_JIT_THRESHOLD=-1", f"XDG_CACHE_HOME={work_directory}",
                "guile", str(path)]
    path.write_text(source)
    if system == "gambit":
        subprocess.run(["gsc", path], check=True)
        return ["gsi", "-:m16384", str(path.with_suffix(".o1"))]
    return ["env", f"ALATE_NATIVE={NATIVE_MODES[system]}", str(alate), "run", str(path)]


def measure_milliseconds(command: list[str], size: int, expected: float) -> float:
    result = subprocess.run(command, input=f"{size}\n", capture_output=True, text=True, timeout=300)
    if result.returncode != 0:
        sys.exit(f"{command} exited with status {result.returncode}: {result.stderr}")
    answer, milliseconds = result.stdout.split()
    is_correct = (answer == str(expected) if isinstance(expected, int)
                  else math.isclose(float(answer), expected, rel_tol=1e-9))
    if not is_correct:
        sys.exit(f"{command} returned {answer}, expected {expected}")
    return float(milliseconds)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="programs to run (default: all)")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=["alate", "chez"],
                        help="gambit and guile-interpreter run only the first four programs")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--alate", type=Path, default=DIRECTORY.parents[1] / "build/alate")
    parser.add_argument("--program-directory", type=Path, default=DIRECTORY / "programs")
    return parser.parse_args()


def print_row(cells: list[str]) -> None:
    print("| " + " | ".join(cells) + " |", flush=True)


def main() -> None:
    arguments = parse_arguments()
    cases = json.loads((DIRECTORY / "cases.json").read_text())
    systems = arguments.systems
    print_row(["Program, median ms (range)", *systems, f"{systems[-1]} / {systems[0]}"])
    print_row(["---"] * (len(systems) + 2))
    ratios = []
    with tempfile.TemporaryDirectory() as work_directory:
        for name in arguments.names or cases:
            program = arguments.program_directory / f"{name}.scm"
            commands = [prepare_command(system, program, arguments.alate, Path(work_directory))
                        for system in systems]
            rounds = [[measure_milliseconds(command, **cases[name]) for command in commands]
                      for _ in range(arguments.repeats)]
            samples = list(zip(*rounds))
            ratios.append(statistics.median(samples[-1]) / statistics.median(samples[0]))
            cells = [f"{statistics.median(times):.0f} ({min(times):.0f}-{max(times):.0f})"
                     for times in samples]
            print_row([name, *cells, f"{ratios[-1]:.2f}"])
    print(f"\nGeometric mean of the ratios: {statistics.geometric_mean(ratios):.2f}")


if __name__ == "__main__":
    main()
