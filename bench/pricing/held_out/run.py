"""Times the held-out kernels and their twins by CPU time, and checks the answers.

Needs a Python with numpy, scipy and numba; set OPENBLAS_NUM_THREADS=1. A model wrote the kernels
from the manual, without reading the compiler: do not rewrite one to make it faster. A Monte Carlo
twin is checked on Alate's variates, and timed on NumPy's default generator.
"""

import argparse
import fnmatch
import os
import statistics
import subprocess
import tempfile
import time
import timeit
from collections import defaultdict
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

import fifth_set_twins
import fourth_set_twins
import option_twins
import risk_twins
import second_set_twins
import third_set_twins
from support import Array, Kernel

SOURCE_DIRECTORY = Path(__file__).resolve().parent
KERNEL_SETS = {1: option_twins.KERNELS | risk_twins.KERNELS, 2: second_set_twins.KERNELS,
               3: third_set_twins.KERNELS, 4: fourth_set_twins.KERNELS,
               5: fifth_set_twins.KERNELS}
KERNELS = {name: kernel for kernels in KERNEL_SETS.values() for name, kernel in kernels.items()}
CALLS_PER_RUN = 8
RUN_COUNT = 3
# These call least-squares, which rounds differently in 0.3.0.
KERNELS_WITH_CHANGED_ROUNDING = {"fama_macbeth", "nelson_siegel_fit"}


@dataclass(frozen=True)
class Run:
    """The CPU seconds, elapsed seconds and printed result of each call in one process."""

    cpu_seconds: list[float]
    elapsed_seconds: list[float]
    results: list[str]


class RecordedVariates:
    """Replaces a NumPy generator with the variates that variates.scm prints."""

    def __init__(self, executable: str, count: int) -> None:
        self.variates = map(float, subprocess.check_output(
            [executable, "run", str(SOURCE_DIRECTORY / "variates.scm"), "--", str(count)]).split())

    def standard_normal(self, shape: tuple[int, int] | None = None) -> Array:
        if shape is None:
            return next(self.variates)
        return np.fromiter(self.variates, float, shape[0] * shape[1]).reshape(shape)


def run_driver(executable: str, name: str, input_path: Path, *arguments: str,
               **environment: str) -> Run:
    lines = subprocess.check_output(
        [executable, "run", "--threads", "1", str(SOURCE_DIRECTORY / "driver.scm"), "--",
         str(SOURCE_DIRECTORY / "kernels" / f"{name}.scm"), str(input_path), str(CALLS_PER_RUN),
         *arguments], env=os.environ | environment, text=True).splitlines()
    cpu_seconds, elapsed_seconds = zip(*(map(float, line.split()) for line in lines[::2]))
    return Run(list(cpu_seconds), list(elapsed_seconds), lines[1::2])


def bind_twin(kernel: Kernel, twin: Any, rng: Any) -> Any:
    return partial(twin, np.ascontiguousarray(kernel.rows.T), *[rng] * (kernel.variate_count > 0))


def check_twins(kernel: Kernel, executable: str, result: str) -> None:
    """Raises unless each element of each twin's result is within 1e-9 of `result`, relatively."""
    # Compiled code cannot call RecordedVariates.
    numba_twin = kernel.run_numba.py_func if kernel.variate_count else kernel.run_numba
    for twin in (kernel.run_numpy, numba_twin):
        expected = bind_twin(kernel, twin, RecordedVariates(executable, kernel.variate_count))()
        np.testing.assert_allclose([float(element) for element in result.split()],
                                   np.ravel(expected), rtol=1e-9, err_msg=twin.__name__)


def measure_kernel(name: str, input_path: Path, executable: str,
                   baseline: str) -> dict[str, list[float]]:
    """Returns the seconds of each run by configuration. Raises if a result is wrong."""
    kernel = KERNELS[name]
    seconds = defaultdict(list)
    results: dict[str, set[str]] = defaultdict(set)
    baseline_results: dict[str, set[str]] = defaultdict(set)
    for _ in range(RUN_COUNT):
        for label, run in (
                ("alate", run_driver(executable, name, input_path)),
                ("loops off", run_driver(executable, name, input_path, ALATE_LOOPS="off")),
                ("baseline", run_driver(baseline, name, input_path))):
            seconds[label].append(min(run.cpu_seconds[1:]))
            seconds[f"{label}, first call"].append(run.cpu_seconds[0])
            seconds[f"{label}, first call, elapsed"].append(run.elapsed_seconds[0])
            may_differ = label == "baseline" and name in KERNELS_WITH_CHANGED_ROUNDING
            for result in run.results:
                (baseline_results if may_differ else results)[result].add(label)
        for label, twin in (("NumPy", kernel.run_numpy), ("Numba", kernel.run_numba)):
            seconds[label].append(min(timeit.repeat(
                bind_twin(kernel, twin, np.random.default_rng(1)), timer=time.process_time,
                number=1, repeat=CALLS_PER_RUN)[1:]))
    if len(results) > 1:
        raise AssertionError(f"the results of {name} differ: {dict(results)}")
    for result in results.keys() | baseline_results.keys():
        check_twins(kernel, executable, result)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", help="path of the measured alate")
    parser.add_argument("baseline", help="path of an earlier alate")
    parser.add_argument("--set", type=int, choices=KERNEL_SETS, help="the only kernel set to run")
    parser.add_argument("--only", default="*", help="glob pattern that selects kernels")
    parser.add_argument("--profile", action="store_true", help="print profiles, not timings")
    options = parser.parse_args()
    ratios = defaultdict(list)
    for name in fnmatch.filter(KERNEL_SETS.get(options.set, KERNELS), options.only):
        print(name, flush=True)
        with tempfile.TemporaryDirectory() as directory:
            input_path = Path(directory) / "rows.scm"
            input_path.write_text(
                str(KERNELS[name].rows.tolist()).translate(str.maketrans("[]", "()", ",")))
            if options.profile:
                run_driver(options.executable, name, input_path, "profile")
                continue
            seconds = measure_kernel(name, input_path, options.executable, options.baseline)
        for label, runs in seconds.items():
            print(f"  {label:32}" + "".join(f"{1000 * run:9.2f}" for run in runs), "ms")
        for label in ("alate", "baseline"):
            ratios[label].append(min(seconds["NumPy"] + seconds["Numba"]) / min(seconds[label]))
            print(f"  {label}: {ratios[label][-1]:.2f} times the speed of the faster twin")
    for label, values in ratios.items():
        print(f"{label}: geometric mean {statistics.geometric_mean(values):.2f}, "
              f"minimum {min(values):.2f}")


if __name__ == "__main__":
    main()
