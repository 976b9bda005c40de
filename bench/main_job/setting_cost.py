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

from clients import Client
from run import Benchmark, parse_options
from workload import DESK, WHAT_IF, Job

INPUTS = ("constant", "setting")
REPETITION_COUNT = 3


def run_job(benchmark: Benchmark, client: Client, job: Job, input_name: str) -> tuple[float, float]:
    """Returns the latency and the servers' CPU time, in seconds."""
    job = dataclasses.replace(job, redefinition=None,
                              shape=dataclasses.replace(job.shape, input=input_name))
    initial_cpu_seconds, _ = benchmark.pool.evaluate(client, "(measure-servers)")
    job.scheduled_time = benchmark.get_elapsed_time()
    benchmark.submit_job(client, job)
    while client.running_job_count:
        benchmark.pool.poll_answers(1)
    final_cpu_seconds, _ = benchmark.pool.evaluate(client, "(measure-servers)")
    return job.latency, final_cpu_seconds - initial_cpu_seconds


def measure_job(benchmark: Benchmark, client: Client, job: Job) -> list[float]:
    """Returns the latency for each of INPUTS, and then the CPU time; each is a minimum."""
    runs = [[run_job(benchmark, client, job, input_name) for input_name in INPUTS]
            for _ in range(REPETITION_COUNT)]
    return [min(run[index][field] for run in runs) for field in (0, 1) for index in (0, 1)]


def main() -> int:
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
                times = measure_job(benchmark, client, job)
                for label in ("", f"fan-out={job.shape.fan_out}", f"book={job.shape.book}"):
                    rows[f"{job_class.name} {label}"].append(times)
    print(f"{'Medians':30} jobs  constant ms  setting ms  ratio  CPU ratio")
    for label, samples in sorted(rows.items()):
        columns = zip(*((times[0], times[1], times[1] / times[0], times[3] / times[2])
                        for times in samples))
        constant, setting, ratio, cpu_ratio = (statistics.median(column) for column in columns)
        print(f"{label:30}{len(samples):5}{1000 * constant:13.1f}{1000 * setting:12.1f}"
              f"{ratio:7.2f}{cpu_ratio:11.2f}")
    benchmark.check_jobs(cpu_seconds=1)
    print("\n".join(benchmark.report.problems) or "every answer is right")
    return 1 if benchmark.report.problems else 0


if __name__ == "__main__":
    sys.exit(main())
