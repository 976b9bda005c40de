"""Draws the jobs of the fleet load from a seed."""

import math
from dataclasses import dataclass

import numpy as np

HISTORICAL_DAY_COUNT = 500
INITIAL_SKEW_SLOPE = 0.1
SIZE_SIGMA = 0.5
ZIPF_EXPONENT = 0.9
REDEFINITION_PROBABILITY = 0.2
BURST_FACTOR = 3


@dataclass(frozen=True)
class JobClass:
    name: str
    mean_position_count: int
    scenario_count: int
    slice_count: int
    range_size: int  # Positions per process, or scenarios per process for Monte Carlo.
    arrivals_per_second: float
    target_ms: float | None
    failure_target_ms: float | None = None


WHAT_IF = JobClass("what-if", 100, HISTORICAL_DAY_COUNT, 3, 1, 16, 25)
DESK = JobClass("desk-var", 2_000, HISTORICAL_DAY_COUNT, 16, 4, 3.6, 100, 500)
MONTE_CARLO = JobClass("monte-carlo", 1_000, 10_000, 16, 80, 0.4, 500)
BATCH = JobClass("batch", 2_000_000, HISTORICAL_DAY_COUNT, 400, 100, 0, None)
INTERACTIVE_CLASSES = (WHAT_IF, DESK, MONTE_CARLO)


@dataclass
class Job:
    job_class: JobClass
    scheduled_time: float  # Seconds from the start of the run.
    slices: list[tuple[int, int, int]]  # Shard index, and the start and end of its positions.
    seed: int
    new_skew_slope: float | None  # Set if the client redefines the pricer before this job.
    skew_slope: float = INITIAL_SKEW_SLOPE
    latency: float = math.inf
    answer: list[float] | None = None
    error: str = "no answer before the timeout"
    is_correct: bool = False

    def count_valuations(self) -> int:
        return sum(end - start for _, start, end in self.slices) * self.job_class.scenario_count

    def format_expression(self) -> str:
        slices = " ".join(f"({shard} {start} {end})" for shard, start, end in self.slices)
        arguments = f"'({slices}) {self.job_class.range_size}"
        if self.job_class == MONTE_CARLO:
            return f"(run-monte-carlo-var {arguments} {self.job_class.scenario_count} {self.seed})"
        return f"(run-historical-var {arguments})"


class Workload:
    """Shard popularity is Zipf, and the ranking is replaced at half of `duration`."""

    def __init__(self, seed: int, shard_count: int, positions_per_shard: int, duration: float,
                 driver_index: int):
        """Drivers with one `seed` have the same rankings and different jobs."""
        self.rng = np.random.default_rng(seed)
        self.positions_per_shard = positions_per_shard
        self.duration = duration
        weights = np.arange(1, shard_count + 1) ** -ZIPF_EXPONENT
        self.popularity = weights / weights.sum()
        self.rankings = [self.rng.permutation(shard_count) for _ in range(2)]
        if driver_index > 0:
            self.rng = np.random.default_rng([seed, driver_index])

    def draw_job(self, job_class: JobClass, scheduled_time: float, size_scale: float = 1) -> Job:
        size_factor = size_scale * self.rng.lognormal(-SIZE_SIGMA**2 / 2, SIZE_SIGMA)
        position_count = round(job_class.mean_position_count * size_factor / job_class.slice_count)
        position_count = min(max(position_count, 1), self.positions_per_shard)
        ranking = self.rankings[scheduled_time >= self.duration / 2]
        shards = self.rng.choice(
            ranking,
            job_class.slice_count,
            replace=job_class.slice_count > len(ranking),
            p=None if job_class == BATCH else self.popularity,
        )
        starts = self.rng.integers(self.positions_per_shard - position_count + 1, size=len(shards))
        redefines = self.rng.random() < REDEFINITION_PROBABILITY
        return Job(
            job_class,
            scheduled_time,
            [(int(shard), int(start), int(start) + position_count)
             for shard, start in zip(shards, starts)],
            seed=int(self.rng.integers(10**6, 10**9)),
            new_skew_slope=self.rng.uniform(0.05, 0.5) if redefines else None,
        )

    def draw_arrivals(self, rate_scale: float, bursts: list[tuple[float, float]]) -> list[Job]:
        """Returns Poisson arrivals in time order, thinned from the rate of the burst."""
        jobs = []
        for job_class in INTERACTIVE_CLASSES:
            peak_rate = job_class.arrivals_per_second * rate_scale * BURST_FACTOR
            count = self.rng.poisson(peak_rate * self.duration)
            for time in self.rng.uniform(0, self.duration, count):
                is_in_burst = any(start <= time < end for start, end in bursts)
                if is_in_burst or self.rng.random() < 1 / BURST_FACTOR:
                    jobs.append(self.draw_job(job_class, float(time)))
        return sorted(jobs, key=lambda job: job.scheduled_time)
