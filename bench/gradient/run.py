"""Prints the cost of a gradient, in valuations, for each kernel of bench/pricing.

The held-out kernels need a Python with numpy, scipy and numba, which generate their inputs.
"""

import argparse
import fnmatch
import importlib
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
PRICING_DIRECTORY = SOURCE_DIRECTORY.parent / "pricing"


def write_held_out_inputs(output_directory: Path) -> None:
    sys.path.insert(0, str(PRICING_DIRECTORY / "held_out"))
    kernels = [entry for path in (PRICING_DIRECTORY / "held_out").glob("*_twins.py")
               for entry in importlib.import_module(path.stem).KERNELS.items()]
    for name, kernel in kernels:
        rows = ("(" + " ".join(map(repr, row)) + ")" for row in kernel.rows.tolist())
        (output_directory / name).write_text("(" + "\n".join(rows) + ")")


def measure_kernel(options: argparse.Namespace, kernel_path: Path,
                   input_directory: Path) -> float | None:
    """Prints a row of the table. Returns the ratio, or None if the kernel raises."""
    input_path = input_directory / kernel_path.stem
    process = subprocess.run(
        [options.executable, "run", "--threads", "1", SOURCE_DIRECTORY / "driver.scm", "--",
         kernel_path, str(options.repeats), *[input_path] * input_path.exists()],
        capture_output=True, text=True, timeout=600, check=False)
    if process.returncode != 0:
        print(f"{kernel_path.stem:24} status {process.returncode}: {process.stderr[:100]!r}",
              flush=True)
        return None
    valuation, gradient, error = (float(word.replace("+nan.0", "nan"))
                                  for word in process.stdout.split())
    print(f"{kernel_path.stem:24} {valuation * 1e3:12.2f} {gradient * 1e3:11.2f} "
          f"{gradient / valuation:6.1f} {error:8.0e}", flush=True)
    return gradient / valuation


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("--filter", default="*", help="a glob pattern for kernel names")
    parser.add_argument("--held-out", action="store_true")
    parser.add_argument("--repeats", type=int, default=12)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    directories = [PRICING_DIRECTORY / "held_out" / "kernels"] if options.held_out else [
        SOURCE_DIRECTORY / "kernels", PRICING_DIRECTORY / "kernels"]
    paths = [path for directory in directories for path in sorted(directory.glob("*.scm"))
             if fnmatch.fnmatch(path.stem, options.filter)]
    with tempfile.TemporaryDirectory() as input_directory, ThreadPoolExecutor(options.jobs) as pool:
        if options.held_out:
            write_held_out_inputs(Path(input_directory))
        print(f"{'kernel':24} valuation_ms gradient_ms  ratio    error", flush=True)
        ratios = list(filter(None, pool.map(
            lambda path: measure_kernel(options, path, Path(input_directory)), paths)))
    print(f"median {statistics.median(ratios):.1f}, "
          f"geometric mean {statistics.geometric_mean(ratios):.1f}")


if __name__ == "__main__":
    main()
