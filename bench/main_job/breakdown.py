#!/usr/bin/python3
"""Prints where the time of a run went, as Markdown tables.

It reads each driver-*.json of `run.py --phases --json`, and any counters of machine.py, below the
given directories. Times are p50 / p99 in ms; a job that failed or gave a wrong answer is infinite.
"""

import argparse
import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

from counters import CPU_STATES, ROLES, read_rates
from phases import ExecutorSpan, Trace

JobRecord = dict[str, Any]
JobGroups = dict[str, list[JobRecord]]

HOLDER_COUNT = 2
TIMELINE_STEP_SECONDS = 5
EXECUTOR_LEVELS = {"first": 0, "half": 0.5, "90%": 0.9, "last": 1}
TAIL_CAUSES = ("late start", "more work", "slower work")


def get_percentile(values: Iterable[float], level: float) -> float:
    """Returns the nearest-rank percentile of `values`, which must not be empty."""
    ordered = sorted(values)
    return ordered[max(math.ceil(level * len(ordered)) - 1, 0)]


def format_percentiles(values: Iterable[float], scale: float = 1000) -> str:
    ordered = sorted(values)
    if not ordered:
        return "-"
    scaled = (scale * get_percentile(ordered, level) for level in (0.5, 0.99))
    return " / ".join(f"{value:,.{int(abs(value) < 10)}f}" for value in scaled)


def format_shares(amounts: Sequence[float]) -> list[str]:
    return [f"{amount / (sum(amounts) or 1):.0%}" for amount in amounts]


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n{title}\n")
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")


def get_latency(job: JobRecord) -> float:
    return float(job["latency"]) if job["is_correct"] else math.inf


def list_traces(jobs: list[JobRecord]) -> list[Trace]:
    return [job["trace"] for job in jobs if job["trace"]]


def get_machine_name(node: str) -> str:
    return node.rpartition("n")[0]


def group_jobs(jobs: list[JobRecord]) -> JobGroups:
    """Jobs that read an assigned setting are also listed apart, since they wait for the client."""
    groups = defaultdict(list)
    for job in jobs:
        labels = ["", ", setting" if job["input"] == "setting" else ", no setting"]
        if job["is_compact"] and job["input"] != "setting":
            labels.append(", no setting, compact")
        for label in labels:
            groups[job["class"] + label].append(job)
    return dict(sorted(groups.items()))


def print_latencies(groups: JobGroups, compute_limit: Callable[[JobRecord], float]) -> None:
    print_table("Latency, and the hardware's limit", (
        "Jobs", "Count", "Failed", "All", "Untraced", "Traced", "Limit", "Executors"), (
        (name, len(jobs), sum(not job["is_correct"] for job in jobs),
         format_percentiles(map(get_latency, jobs)),
         *(format_percentiles(get_latency(job) for job in jobs if job["is_traced"] == is_traced)
           for is_traced in (False, True)),
         format_percentiles(map(compute_limit, jobs)),
         format_percentiles((len(trace.executors) for trace in list_traces(jobs)), 1))
        for name, jobs in groups.items()))


def print_timeline(jobs: list[JobRecord]) -> None:
    arrivals = defaultdict(list)
    for job in jobs:
        arrivals[job["time"] // TIMELINE_STEP_SECONDS].append(job)
    completions = Counter((job["time"] + job["latency"]) // TIMELINE_STEP_SECONDS
                          for job in jobs if job["is_correct"])
    print_table("Timeline", ("Second", "Arrivals/s", "Completions/s", "Desk VaRs that arrived"), (
        (round(step * TIMELINE_STEP_SECONDS), len(arrivals[step]) / TIMELINE_STEP_SECONDS,
         completions[step] / TIMELINE_STEP_SECONDS,
         format_percentiles(get_latency(job) for job in arrivals[step]
                            if job["class"] == "desk-var"))
        for step in sorted({*arrivals, *completions})))


def list_milestones(trace: Trace) -> dict[str, float]:
    return {"Request read": trace.start, "Launched": trace.launch,
            **{f"Started: {name}": get_percentile((span.start for span in trace.executors), level)
               for name, level in EXECUTOR_LEVELS.items()},
            **{f"Finished: {name}": get_percentile((span.end for span in trace.executors), level)
               for name, level in EXECUTOR_LEVELS.items() if level},
            "Returned": trace.receipt, "Reduced": trace.end}


def list_phase_durations(trace: Trace) -> dict[str, float]:
    """Follows the executor that finished last, so that the durations add up to `trace.end`."""
    last = max(trace.executors, key=lambda span: span.end)
    return {"Read": trace.start, "Launch": trace.launch - trace.start,
            "Dispatch": last.start - trace.launch, "Execution": last.end - last.start,
            "Return": trace.receipt - last.end, "Reduce": trace.end - trace.receipt}


def print_trace_times(title: str, groups: JobGroups,
                      list_times: Callable[[Trace], dict[str, float]]) -> None:
    times = {name: list(map(list_times, list_traces(jobs))) for name, jobs in groups.items()}
    columns = next(iter(times.values()))[0]
    print_table(title, ("Jobs", *columns), (
        (name, *(format_percentiles(row[column] for row in rows) for column in columns))
        for name, rows in times.items()))


def split_executor_time(trace: Trace, valuation_seconds: float) -> list[float]:
    """Divides the mean executor's time until 90% had finished. See print_executor_shares."""
    cutoff = get_percentile((span.end for span in trace.executors), 0.9)
    rows = []
    for span in trace.executors:
        start, end = min(span.start, cutoff), min(span.end, cutoff)
        in_blocks = min(span.block_seconds, end - start)
        in_valuations = min(span.valuation_count * valuation_seconds, in_blocks)
        rows.append((trace.launch, start - trace.launch, in_valuations, in_blocks - in_valuations,
                     end - start - in_blocks, cutoff - end))
    return list(map(statistics.fmean, zip(*rows)))


def print_executor_shares(groups: JobGroups, valuation_seconds: float) -> None:
    print_table("A job's executors, until 90% of them had finished", (
        "Jobs", "Waiting for the client", "Waiting for dispatch", "Valuations at full speed",
        "Rest of the blocks", "Between blocks", "Waiting for the others"), (
        (name, *format_shares(list(map(math.fsum, zip(*(
            split_executor_time(trace, valuation_seconds) for trace in list_traces(jobs)))))))
        for name, jobs in groups.items()))


def find_tail_cause(trace: Trace) -> str:
    """Returns the largest part of the last executor's lag behind the job's median executor."""
    last = max(trace.executors, key=lambda span: span.end)
    start = statistics.median(span.start for span in trace.executors)
    duration = statistics.median(span.end - span.start for span in trace.executors)
    count = statistics.median(span.valuation_count for span in trace.executors)
    expected_duration = duration * last.valuation_count / count
    lags = (last.start - start, expected_duration - duration,
            last.end - last.start - expected_duration)
    return TAIL_CAUSES[lags.index(max(lags))]


def print_tail_causes(groups: JobGroups) -> None:
    rows = []
    for name, jobs in groups.items():
        traces = [trace for trace in list_traces(jobs) if len(trace.executors) > 2]
        causes = Counter(map(find_tail_cause, traces))
        machines = Counter(get_machine_name(max(trace.executors, key=lambda span: span.end).node)
                           for trace in traces)
        rows.append((name, len(traces), *format_shares([causes[cause] for cause in TAIL_CAUSES]),
                     ", ".join(f"{machine} {count / len(traces):.0%}"
                               for machine, count in machines.most_common(3))))
    print_table("Why the last of three or more executors was last",
                ("Jobs", "Count", *map(str.capitalize, TAIL_CAUSES), "Most often last"), rows)


def describe_machine(rates: dict[str, float]) -> dict[str, float]:
    """CPU figures are percentages of the machine's cores."""
    seconds = {"User": rates["user"] + rates["nice"], "Kernel": rates["system"],
               "Interrupts": rates["irq"] + rates["softirq"], "Disk wait": rates["iowait"],
               "Stolen": rates["steal"], "Idle": rates["idle"],
               **{f"In {role}": rates[f"{role}_cpu"] for role in ROLES},
               "Waiting for a core": sum(rates[f"{role}_wait"] for role in ROLES)}
    total_seconds = sum(rates[state] for state in CPU_STATES)
    return {**{f"{name}, %": 100 * value / total_seconds for name, value in seconds.items()},
            "Disk busy, %": 100 * rates["disk_seconds"], "Sent, MB/s": rates["sent_bytes"] / 1e6,
            "Received, MB/s": rates["received_bytes"] / 1e6, "Segments sent/s": rates["OutSegs"],
            "Retransmissions/s": rates["RetransSegs"]}


def print_machines(title: str, machines: dict[str, dict[str, float]]) -> None:
    figures: dict[str, dict[str, float]] = defaultdict(dict)
    for machine, rates in machines.items():
        for name, value in describe_machine(rates).items():
            figures[name][machine] = value
    print_table(f"{title} ({len(machines)})", ("Counter", "Mean", "Least", "Most", "Most on"), (
        (name, f"{statistics.fmean(values.values()):,.1f}", f"{min(values.values()):,.1f}",
         f"{max(values.values()):,.1f}", max(values, key=values.__getitem__))
        for name, values in figures.items()))


def find_files(directories: list[Path], pattern: str) -> list[Path]:
    return sorted(path for directory in directories for path in directory.rglob(pattern))


def read_jobs(reports: list[Any], start: float, end: float) -> list[JobRecord]:
    jobs = [job for report in reports for job in report["jobs"] if start <= job["time"] < end]
    for job in jobs:
        if trace := job["trace"]:
            executors = [ExecutorSpan(**span) for span in trace.pop("executors")]
            job["trace"] = Trace(**trace, executors=executors)
    return jobs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", metavar="DIRECTORY")
    parser.add_argument("--interval", type=float, nargs=2, default=(0, math.inf),
                        metavar=("START", "END"), help="only these seconds of the load")
    parser.add_argument("--bandwidth", type=float, default=1250,
                        help="the MB/s that a client can receive, for the limit")
    options = parser.parse_args()
    reports = [json.loads(path.read_text())
               for path in find_files(options.directories, "driver-*.json")]
    start, end = options.interval
    all_jobs = read_jobs(reports, start, end)
    groups = group_jobs(all_jobs)
    traced_groups = {name: jobs for name, jobs in groups.items() if list_traces(jobs)}
    if not traced_groups:
        parser.error(f"no driver-*.json has a traced job from {start} to {end} s; use --phases")

    start_time = reports[0]["start_unix_time"]
    unix_times = start_time + start, start_time + min(end, reports[0]["duration"])
    servers, drivers = (
        {path.stem: rates for path in find_files(options.directories, f"{kind}-*.csv")
         if (rates := read_rates(path, *unix_times))} for kind in ("server", "driver"))
    round_trip, valuation_seconds = (
        min(statistics.median(report["calibration"][name].values()) for report in reports)
        for name in ("round_trip_seconds", "valuation_seconds"))
    machine_count = len(set(map(get_machine_name, reports[0]["calibration"]["clock_offsets"])))
    machine_cores = max((rates["core_count"] for rates in servers.values()), default=1)

    def compute_limit(job: JobRecord) -> float:
        core_count = machine_cores * min(machine_count, HOLDER_COUNT * job["shard_count"])
        return float(round_trip + job["valuations"] * valuation_seconds / core_count
                     + job["result_bytes"] / options.bandwidth / 1e6)

    print(f"The limit is a round trip of {round_trip * 1000:.2f} ms, valuations of "
          f"{valuation_seconds * 1e9:.1f} ns on the {machine_cores:g} cores of each machine that "
          f"can hold the job's shards, and its results at {options.bandwidth:g} MB/s.")
    print_latencies(groups, compute_limit)
    print_trace_times("Time since the job's arrival", traced_groups, list_milestones)
    print_trace_times("Phases on the path through the last executor", traced_groups,
                      list_phase_durations)
    print_executor_shares(traced_groups, valuation_seconds)
    print_tail_causes(traced_groups)
    print_machines("Server machines", servers)
    print_machines("Client machines", drivers)
    print_timeline(all_jobs)


if __name__ == "__main__":
    main()
