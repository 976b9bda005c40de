#!/usr/bin/python3
"""Runs the same jobs with a constant and with a newly assigned setting, one at a time, and prints
the ratios of their latencies and of the servers' CPU time. It takes the options of run.py that
describe the cluster and the shapes, and --duration."""

import dataclasses
import statistics
import sys
import time
from collections import defaultdict
from contextlib import ExitStack
from typing import Any

from clients import Client
from run import Benchmark, parse_options
from workload import DESK, WHAT_IF, Job

REPETITION_COUNT = 3
Changes = dict[str, Any]  # Fields of a Shape.


def run_job(
    benchmark: Benchmark, client: Client, job: Job, changes: Changes
) -> tuple[float, float]:
    """Returns the latency and the servers' CPU time, in seconds."""
    job = dataclasses.replace(job, redefinition=None,
                              shape=dataclasses.replace(job.shape, **changes))
    initial_cpu_seconds, _ = benchmark.pool.evaluate(client, "(measure-servers)")
    job.scheduled_time = benchmark.get_elapsed_time()
    benchmark.submit_job(client, job)
    while client.running_job_count:
        benchmark.pool.poll_answers(1)
    final_cpu_seconds, _ = benchmark.pool.evaluate(client, "(measure-servers)")
    return job.latency, final_cpu_seconds - initial_cpu_seconds


def measure_job(
    benchmark: Benchmark, client: Client, job: Job, variants: dict[str, Changes]
) -> list[float]:
    """Returns the latency for each variant, and then the CPU time; each is a minimum."""
    runs = [[run_job(benchmark, client, job, changes) for changes in variants.values()]
            for _ in range(REPETITION_COUNT)]
    return [min(run[index][field] for run in runs) for field in (0, 1) for index in (0, 1)]


def compare_variants(variants: dict[str, Changes]) -> int:
    """`variants` has two entries, and the first is the baseline."""
    options = parse_options()
    rows = defaultdict(list)
    with ExitStack() as stack:
        benchmark = Benchmark(options, stack)
        client, = benchmark.start_own_clients("analyst", 1)
        benchmark.pool.evaluate(client, f"(publish-shards! {options.shards})")
        benchmark.start_time = time.monotonic()
        while benchmark.get_elapsed_time() < options.duration:
            for job_class in (WHAT_IF, DESK):
                job = benchmark.workload.draw_job(job_class, 0)
                times = measure_job(benchmark, client, job, variants)
                for label in ("", f"fan-out={job.shape.fan_out}", f"book={job.shape.book}"):
                    rows[f"{job_class.name} {label}"].append(times)
    first_name, second_name = variants
    print(f"{'Medians':30} jobs{first_name:>10} ms{second_name:>9} ms  ratio  CPU ratio")
    for label, samples in sorted(rows.items()):
        columns = zip(*((times[0], times[1], times[1] / times[0], times[3] / times[2])
                        for times in samples))
        first, second, ratio, cpu_ratio = (statistics.median(column) for column in columns)
        print(f"{label:30}{len(samples):5}{1000 * first:13.1f}{1000 * second:12.1f}"
              f"{ratio:7.2f}{cpu_ratio:11.2f}")
    benchmark.check_jobs(cpu_seconds=1)
    print("\n".join(benchmark.report.problems) or "every answer is right")
    return 1 if benchmark.report.problems else 0


if __name__ == "__main__":
    sys.exit(compare_variants({name: {"input": name} for name in ("constant", "setting")}))
