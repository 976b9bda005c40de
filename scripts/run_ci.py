"""Runs the stages of CI, or only the given ones, and prints the result of each.

Phases run in order, the queues of a phase at once, and the stages of a queue in order. A stage runs
even if earlier ones have failed. Beside tests, which have timeouts, compilers are confined to the
last cores. With few cores, nothing runs beside a stage.
"""

import argparse
import contextlib
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

OUTPUT_DIRECTORY = Path("build-ci")
CORES = sorted(os.sched_getaffinity(0))
IS_CONCURRENT = len(CORES) >= 16
SANITIZED_JOBS_OPTION = f"INTEGRATION_JOBS={max(1, (len(CORES) + 1) // 3)}"
PROGRESS_PATTERN = re.compile(r"\[\d+/\d+\] | *Start +\d+: |.* Passed +[\d.]+ sec$|make(\[\d+\])?: "
                              r"(Entering|Leaving) ")
PASSED_STAGE_LINE_COUNT = 3


@dataclass
class Stage:
    name: str
    command: str


@dataclass
class Queue:
    stages: list[Stage]
    core_fraction: float = 1  # Below 1, the stages run only on this fraction of the cores.


@dataclass
class StageResult:
    name: str
    exit_status: int
    seconds: float
    passed_count: int = 0
    failed_tests: list[str] = field(default_factory=list)


def create_case_stage(name: str, flags: str) -> Stage:
    return Stage(name, f"make test-cases 'CASE_FLAGS={flags}'")


def create_sanitizer_stage(sanitizer: str, name: str, options: str = "") -> Stage:
    target = "build-tests" if name == "build" else f"test-{name}"
    command = f"make test-{sanitizer} SANITIZED_TARGET={target} {options}"
    return Stage(f"{sanitizer}-{name}", command)


def create_thread_shard_stage(first_percent: int, end_percent: int) -> Stage:
    """The integration tests take longest under ThreadSanitizer, so two queues share them."""
    stage = create_sanitizer_stage(
        "thread", "integration",
        f"{SANITIZED_JOBS_OPTION} ALATE_TEST_SHARD={first_percent}:{end_percent}")
    return Stage(f"{stage.name}-{first_percent}-{end_percent}", stage.command)


# The queues of a phase take about equally long on 32 cores.
PHASES = [
    [Queue([Stage("wire-version", "scripts/check_wire_version.sh"),
            Stage("known-issues", "/usr/bin/python3 scripts/generate_known_issues.py --check"),
            Stage("build", "make build-tests"),
            Stage("shared-libraries", "scripts/check_shared_libraries.sh"),
            Stage("demo", "make demo"),
            create_sanitizer_stage("thread", "build")])],
    [Queue([Stage("test", "make --keep-going test"),
            Stage("dataframes", "make test-dataframes"),
            Stage("quantlib", "make test-quantlib"),
            create_sanitizer_stage("thread", "unit")]),
     # Many open bugs exhaust a resource, so their cases do not run beside the others.
     Queue([create_case_stage("cases", "--skip-exclusive --skip-expected-failures"),
            create_case_stage("open-cases", "--skip-exclusive --only-expected-failures")]),
     Queue([create_sanitizer_stage("address", "build"), Stage("fuzz", "scripts/fuzz.sh")],
           core_fraction=1 / 2)],
    [Queue([create_thread_shard_stage(0, 80), create_sanitizer_stage("thread", "cases")]),
     Queue([create_sanitizer_stage("address", "integration", SANITIZED_JOBS_OPTION),
            create_sanitizer_stage("address", "cases"), create_thread_shard_stage(80, 100)]),
     Queue([create_sanitizer_stage("address", "unit"), Stage("lint", "make lint")],
           core_fraction=1 / 4)],
    [Queue([create_case_stage("exclusive-cases", "--only-exclusive")])],
]

running_processes: set["subprocess.Popen[bytes]"] = set()


def read_reports(directory: Path, result: StageResult) -> None:
    """Adds the tests of the JUnit files in `directory` to `result`. A failed stage has at least one
    failed test, and a stage without reports counts as one test."""
    for path in sorted(directory.glob("*.xml")):
        try:
            tests = list(ElementTree.parse(path).iter("testcase"))
        except ElementTree.ParseError as error:
            result.failed_tests.append(f"({path}: {error})")
            continue
        for test in tests:
            tags = {child.tag for child in test}
            name, class_name = test.get("name", ""), test.get("classname", "")
            if tags & {"failure", "error"}:
                result.failed_tests.append(name if class_name in ("", name)
                                           else f"{class_name}::{name}")
            elif "skipped" not in tags:
                result.passed_count += 1
    if not result.failed_tests:
        if result.exit_status != 0:
            result.failed_tests.append(f"(exit status {result.exit_status})")
        elif result.passed_count == 0:
            result.passed_count = 1


def format_result(result: StageResult) -> str:
    minutes, seconds = divmod(round(result.seconds), 60)
    return (f"{'FAIL' if result.failed_tests else 'ok':4} {result.name:25} {minutes:3}:{seconds:02}"
            f"  {result.passed_count} of {result.passed_count + len(result.failed_tests)}")


def run_stage(stage: Stage, cores: list[int]) -> StageResult:
    """Runs `stage` on `cores`. Prints the output of a failed stage, and the end of any other's."""
    directory = OUTPUT_DIRECTORY / stage.name
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    # A precompiled header, which excludes ccache, is faster from a cold cache.
    environment = {"CCACHE": "", **os.environ, "REPORT_DIRECTORY": str(directory)}
    if IS_CONCURRENT:
        environment["UNIT_JOBS"] = str(len(CORES) // 4)
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *shlex.split(stage.command)]
    log_path = directory / "output.log"
    start_time = time.monotonic()
    with log_path.open("w") as log_file:
        process = subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL,
                                   stdout=log_file, stderr=log_file, start_new_session=True)
    running_processes.add(process)
    result = StageResult(stage.name, process.wait(), time.monotonic() - start_time)
    running_processes.remove(process)
    read_reports(directory, result)
    lines = [line for line in log_path.read_text(errors="replace").splitlines()
             if line and not PROGRESS_PATTERN.match(line)]
    if not result.failed_tests:
        lines = lines[-PASSED_STAGE_LINE_COUNT:]
    print("\n".join([f"==== {format_result(result)} ({log_path})", *lines, ""]), end="", flush=True)
    return result


def run_phase(phase: list[Queue], stage_names: list[str]) -> list[StageResult]:
    queues = [queue for queue in phase if any(stage.name in stage_names for stage in queue.stages)]
    thread_count = max(1, len(queues)) if IS_CONCURRENT else 1

    def run_queue(queue: Queue) -> list[StageResult]:
        cores = CORES[-round(len(CORES) * queue.core_fraction):] if thread_count > 1 else CORES
        return [run_stage(stage, cores) for stage in queue.stages if stage.name in stage_names]

    with ThreadPoolExecutor(thread_count) as pool:
        return [result for results in pool.map(run_queue, queues) for result in results]


def stop_stages(signal_number: int, _frame: object) -> None:
    for process in list(running_processes):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGTERM)
    os._exit(128 + signal_number)  # sys.exit would wait for the queues to run their other stages.


def print_summary(results: list[StageResult], seconds: float) -> None:
    print(f"\n==== Summary: {seconds / 60:.1f} minutes on {len(CORES)} cores")
    for result in results:
        print(format_result(result), *result.failed_tests, sep="\n       ")
    print(f"{sum(result.passed_count for result in results)} passed, "
          f"{sum(len(result.failed_tests) for result in results)} failed")


def main() -> int:
    all_names = [stage.name for phase in PHASES for queue in phase for stage in queue.stages]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="STAGE", help=", ".join(all_names))
    stage_names = parser.parse_args().names or all_names
    if unknown_names := set(stage_names).difference(all_names):
        parser.error(f"unknown stages {sorted(unknown_names)}; expected some of {all_names}")
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, stop_stages)
    start_time = time.monotonic()
    results = [result for phase in PHASES for result in run_phase(phase, stage_names)]
    print_summary(results, time.monotonic() - start_time)
    return 1 if any(result.failed_tests for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
