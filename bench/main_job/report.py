"""Summarizes a run. A failed or wrong job counts as an infinite latency."""

import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from workload import BATCH, DESK, INTERACTIVE_CLASSES, Job

PHASES = ("calm", "failure")
TICK_BUCKET_RATIO = 1.05
TICK_TARGET_MS = 20
DURABLE_TICK_TARGET_MS = 250
FAILURE_TARGET_FACTOR = 2
# Seconds after the failure phase in which a node may still be reported as down.
RECOVERY_TIMEOUT = 5


@dataclass
class LatencyRow:
    name: str
    phase: str
    count: int
    p50_ms: float
    p99_ms: float
    max_ms: float
    target_ms: float | None
    histogram: list[tuple[float, int]]  # Each latency in milliseconds, and its count.


@dataclass
class Report:
    rows: list[LatencyRow] = field(default_factory=list)
    figures: dict[str, float] = field(default_factory=dict)
    problems: list[str] = field(default_factory=list)
    target_factor: float = 1

    def add_row(self, name: str, phase: str, counts: Counter[float], target: float | None) -> None:
        """Adds the nearest-rank percentiles of `counts`, which is keyed by milliseconds."""
        latencies = sorted(+counts)
        ranks = list(itertools.accumulate(counts[latency] for latency in latencies))
        if not ranks:
            return
        target = target and target * self.target_factor
        p50, p99 = (
            next(latency for latency, rank in zip(latencies, ranks) if rank >= level * ranks[-1])
            for level in (0.5, 0.99)
        )
        self.rows.append(LatencyRow(name, phase, ranks[-1], p50, p99, latencies[-1], target,
                                    [(latency, counts[latency]) for latency in latencies]))

    def add_jobs(self, jobs: list[Job], failure_start: float, failure_end: float) -> None:
        for phase, job_class in itertools.product(PHASES, (*INTERACTIVE_CLASSES, BATCH)):
            histograms: dict[str, Counter[float]] = defaultdict(Counter)
            for job in jobs:
                if (job.job_class == job_class
                        and PHASES[failure_start <= job.scheduled_time < failure_end] == phase):
                    for label in ("", *job.list_labels()):
                        histograms[label][job.latency * 1000 if job.is_correct else math.inf] += 1
            targets = {"": job_class.target_ms, "compact": job_class.compact_target_ms}
            for label, histogram in sorted(histograms.items()):
                target = targets.get(label)
                if target and phase == "failure":
                    target = FAILURE_TARGET_FACTOR * target if job_class == DESK else None
                self.add_row(f"{job_class.name} {label}".strip(), phase, histogram, target)
        errors = Counter(
            f"{job.job_class.name}: {'wrong answer' if job.answer else job.error}"
            for job in jobs
            if not job.is_correct
        )
        self.problems += [f"{count} x {error}" for error, count in errors.items()]

    def add_ticks(self, numbers: list[float], duration: float, failure_duration: float,
                  target_ms: float = TICK_TARGET_MS) -> None:
        """`numbers` is the result of collect-tick-reports in ticks.scm."""
        (position_count, reachable_count, sent_count, stopped_count, received_count,
         violation_count, *buckets) = map(int, numbers)
        size = len(buckets) // len(PHASES)
        for phase, counts in zip(PHASES, (buckets[:size], buckets[size:])):
            latencies = {TICK_BUCKET_RATIO**index / 1000: n for index, n in enumerate(counts)}
            target = target_ms if phase == "calm" else None
            self.add_row("ticks", phase, Counter(latencies), target)
        self.figures["live positions"] = stopped_count
        self.figures["messages/s"] = received_count / duration
        self.figures["ticks lost"] = sent_count - received_count
        if violation_count:
            self.problems.append(f"{violation_count} ticks were doubled, reordered or skipped")
        if stopped_count < (reachable_count if failure_duration else position_count):
            self.problems.append(f"{stopped_count} of {position_count} positions reported, and "
                                 f"{reachable_count} were reachable")
        # An unreachable position does not report the ticks that it had received earlier.
        max_lost_fraction = failure_duration and (
            (failure_duration + RECOVERY_TIMEOUT) / duration + 1 - reachable_count / position_count)
        if not 0 <= sent_count - received_count <= max_lost_fraction * sent_count:
            self.problems.append(f"{sent_count} ticks were sent and {received_count} received")

    def add_background(self, kind: str, numbers: list[float]) -> None:
        right_count, wrong_count, node_down_count = map(int, numbers)
        self.figures[f"{kind} rounds checked"] = right_count
        if wrong_count or node_down_count:
            self.problems.append(f"{kind}: {wrong_count} wrong, {node_down_count} node-down")

    def format_text(self) -> str:
        lines = ["class and shape".ljust(34)
                 + "phase      count    p50 ms    p99 ms    max ms  p99 target"]
        for row in self.rows:
            verdict = ""
            if row.target_ms:
                is_met = row.p99_ms <= row.target_ms
                verdict = f"  {row.target_ms:g} {'met' if is_met else 'MISSED'}"
            lines.append(f"{row.name:<34}{row.phase:<8}{row.count:>8}{row.p50_ms:>10.1f}"
                         f"{row.p99_ms:>10.1f}{row.max_ms:>10.1f}{verdict}")
        lines += [f"{name}: {value:,.{0 if value >= 100 or value == int(value) else 1}f}"
                  for name, value in self.figures.items()]
        lines += [f"PROBLEM: {problem}" for problem in self.problems] or ["every answer is right"]
        return "\n".join(lines)
