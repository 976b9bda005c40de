"""Times the Scheme kernels and their Numba and NumPy twins on one thread, and checks the answers.

Needs a Python with numpy, scipy and numba. Alate's bits must be the same with ALATE_LOOPS=off,
with ALATE_NATIVE=off and in the baseline executable. A Monte Carlo twin is checked on Alate's
variates, and timed on NumPy's default generator. Each kernel has a different style on purpose:
do not rewrite one to suit the compiler.
"""

import argparse
import fnmatch
import math
import os
import statistics
import subprocess
import sys
import timeit
from pathlib import Path

import numpy as np

import credit
import finite_differences
import market_risk
import monte_carlo
import rates
import volatility
from twin import ReplayGenerator, Twin

DIRECTORY = Path(__file__).resolve().parent
TWINS = (credit.TWINS | finite_differences.TWINS | market_risk.TWINS | monte_carlo.TWINS
         | rates.TWINS | volatility.TWINS)
CALL_COUNT = 5
TOLERANCE = 1e-8  # Relative to the largest element of a result.


def run_alate(executable: str, name: str, call_count: int,
              **environment: str) -> tuple[float, list[str]]:
    """Returns the minimum seconds per call, and the printed elements of the last result."""
    seconds, *result = subprocess.check_output(
        [executable, "run", "--threads", "1", str(DIRECTORY / "driver.scm"), "--",
         str(DIRECTORY / "kernels" / f"{name}.scm"), str(call_count)],
        env=os.environ | environment, text=True).split()
    return float(seconds), result


def find_mismatches(name: str, executable: str, baseline: str) -> list[str]:
    """Returns the configurations and twins whose result differs from that of `executable`."""
    _, result = run_alate(executable, name, CALL_COUNT)
    runs = {"first call": run_alate(executable, name, 1),
            "ALATE_LOOPS=off": run_alate(executable, name, 1, ALATE_LOOPS="off"),
            "ALATE_NATIVE=off": run_alate(executable, name, 1, ALATE_NATIVE="off"),
            "baseline": run_alate(baseline, name, 1)}
    mismatches = [label for label, (_, other) in runs.items() if other != result]
    actual = np.array([float(element) for element in result])
    twin = TWINS[name]
    for label, function in (("Numba", twin.run_numba), ("NumPy", twin.run_numpy)):
        if function is None:
            continue
        if twin.variate_shape:
            interpreted = getattr(function, "py_func", function)
            expected = np.ravel(interpreted(ReplayGenerator(*twin.variate_shape), *twin.inputs))
        else:
            expected = np.ravel(function(*twin.inputs))
        if expected.shape != actual.shape or not np.allclose(
                actual, expected, rtol=0, atol=TOLERANCE * np.abs(expected).max()):
            mismatches.append(label)
    return mismatches


def time_twin(twin: Twin) -> list[float]:
    """Returns the minimum seconds of Numba and NumPy, with infinity for a missing version."""
    inputs = (np.random.default_rng(1), *twin.inputs) if twin.variate_shape else twin.inputs
    return [min(timeit.repeat("function(*inputs)", number=1, repeat=CALL_COUNT,
                              globals={"function": function, "inputs": inputs}))
            if function else math.inf for function in (twin.run_numba, twin.run_numpy)]


def print_table(timings: dict[str, list[float]]) -> None:
    ratios = {name: min(seconds[2:]) / seconds[0] for name, seconds in timings.items()}
    titles = ("Alate ms", "Baseline ms", "Numba ms", "NumPy ms", "vs Python")
    print(f"{'Kernel':24}" + "".join(f"{title:>12}" for title in titles))
    for name in sorted(ratios, key=ratios.__getitem__):
        cells = [f"{1000 * seconds:12.2f}" if seconds < math.inf else f"{'-':>12}"
                 for seconds in timings[name]]
        print(f"{name:24}{''.join(cells)}{ratios[name]:12.2f}")
    print("Geometric mean speed relative to the faster of Numba and NumPy: "
          f"{statistics.geometric_mean(ratios.values()):.2f}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", help="the alate executable to measure")
    parser.add_argument("baseline", help="an alate executable to compare it with")
    parser.add_argument("--only", default="*", help="a glob pattern of kernel names")
    parser.add_argument("--rounds", type=int, default=3, help="alternating rounds per kernel")
    options = parser.parse_args()
    exit_status = 0
    timings = {}
    for name in fnmatch.filter(TWINS, options.only):
        for label in find_mismatches(name, options.executable, options.baseline):
            print(f"{name}: the result differs from that of {label}", file=sys.stderr)
            exit_status = 1
        rounds = [[run_alate(options.executable, name, CALL_COUNT)[0],
                   run_alate(options.baseline, name, CALL_COUNT)[0], *time_twin(TWINS[name])]
                  for _ in range(options.rounds)]
        timings[name] = [min(column) for column in zip(*rounds)]
    print_table(timings)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
