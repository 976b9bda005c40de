"""Draws the jobs of the fleet load from a seed."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from shapes import STORED_FX_RATE, Shape
from skew import Skew, draw_redefinition

HISTORICAL_DAY_COUNT = 500
SIZE_SIGMA = 0.5
ZIPF_EXPONENT = 0.9
REDEFINITION_PROBABILITY = 0.2
STRUCTURAL_REDEFINITION_FRACTION = 0.5
MAX_RESULT_NUMBER_COUNT = 500_000
MAX_COMPACT_RESULT_BYTES = 100_000
MIN_BLOCK_SCENARIO_COUNT = 10
MAX_SNAPSHOT_BLOCK_SCENARIO_COUNT = 25


@dataclass(frozen=True)
class JobClass:
    name: str
    mean_position_count: int
    scenario_count: int
    shard_count_range: tuple[int, int]
    process_count: int
    arrivals_per_second: float = 0
    target_ms: float | None = None
    compact_target_ms: float | None = None

    def count_min_snapshot_blocks(self) -> int:
        """Returns the least number of blocks per slice in a job that reads snapshots."""
        return self.scenario_count // MAX_SNAPSHOT_BLOCK_SCENARIO_COUNT


WHAT_IF = JobClass("what-if", 100, HISTORICAL_DAY_COUNT, (1, 100), 100, 16, 25, 15)
DESK = JobClass("desk-var", 2_000, HISTORICAL_DAY_COUNT, (1, 1000), 500, 3.6, 100, 25)
MONTE_CARLO = JobClass("monte-carlo", 1_000, 10_000, (1, 50), 2_000, 0.4, 200, 60)
BATCH = JobClass("batch", 2_000_000, HISTORICAL_DAY_COUNT, (100, 1000), 20_000)
INTERACTIVE_CLASSES = (WHAT_IF, DESK, MONTE_CARLO)


@dataclass
class Job:
    job_class: JobClass
    scheduled_time: float  # Seconds from the start of the run.
    shape: Shape
    slices: list[tuple[int, int, int]]  # Shard index, and the start and end of its positions.
    fx_rate: float
    seed: int
    redefinition: Skew | None  # Set if the client redefines the pricer before this job.
    skew: Skew = Skew()
    is_traced: bool = False
    trace_fields: list[str] = field(default_factory=list)
    latency: float = math.inf
    answer: list[float] | None = None
    error: str = "no answer before the timeout"
    is_correct: bool = False

    def get_redefinition_kind(self) -> str:
        if self.redefinition is None:
            return "none"
        return "structure" if self.redefinition.operations else "literal"

    def list_labels(self) -> list[str]:
        return [*["compact"] * self.is_compact(), *self.shape.list_labels(),
                f"redefinition={self.get_redefinition_kind()}"]

    def count_valuations(self) -> int:
        return sum(end - start for _, start, end in self.slices) * self.job_class.scenario_count

    def count_blocks_per_slice(self) -> int:
        job_class, shape = self.job_class, self.shape
        count = round(job_class.process_count / shape.shard_count)
        if shape.instruments == "snapshots":
            count = max(count, job_class.count_min_snapshot_blocks())
        if shape.split == "scenario":
            count = min(count, job_class.scenario_count // MIN_BLOCK_SCENARIO_COUNT)
        elif shape.fan_out == "map" or job_class == MONTE_CARLO:
            # Each block returns all scenarios to the caller, or draws all of them.
            max_block_count = MAX_RESULT_NUMBER_COUNT // job_class.scenario_count
            count = min(count, max_block_count // shape.shard_count)
        return max(count, 1)

    def count_result_bytes(self) -> int:
        blocks_per_slice = self.count_blocks_per_slice()
        block_count = sum(min(blocks_per_slice, end - start) for _, start, end in self.slices)
        number_count = self.shape.count_result_vectors(block_count) * self.job_class.scenario_count
        bytes_per_number = 16 if self.shape.result == "hash-table" else 8
        return number_count * bytes_per_number

    def is_compact(self) -> bool:
        return self.count_result_bytes() < MAX_COMPACT_RESULT_BYTES

    def get_revaluer_name(self) -> str:
        return self.shape.get_revaluer_name(self.job_class == MONTE_CARLO)

    def format_expression(self) -> str:
        slices = " ".join(f"({shard} {start} {end})" for shard, start, end in self.slices)
        return self.shape.format_call(
            f"({self.get_revaluer_name()} {self.fx_rate!r} {self.seed})",
            f"{'#t' if self.is_traced else '#f'} {self.count_blocks_per_slice()}"
            f" {self.job_class.scenario_count} '({slices})",
            self.fx_rate)


class Workload:
    """Shard popularity is Zipf, and the ranking is replaced at half of `duration`."""

    def __init__(self, seed: int, shard_count: int, positions_per_shard: int, duration: float,
                 driver_index: int, shape_choices: Mapping[str, Sequence[str]],
                 shard_count_range: tuple[int, int]):
        """Drivers with one `seed` have the same rankings and different jobs."""
        self.rng = np.random.default_rng(seed)
        self.positions_per_shard = positions_per_shard
        self.duration = duration
        self.shape_choices = shape_choices
        self.shard_count_range = shard_count_range
        weights = np.arange(1, shard_count + 1) ** -ZIPF_EXPONENT
        self.popularity = weights / weights.sum()
        self.rankings = [self.rng.permutation(shard_count) for _ in range(2)]
        if driver_index > 0:
            self.rng = np.random.default_rng([seed, driver_index])

    def draw_shape(self, job_class: JobClass, position_count: int) -> Shape:
        """The shard count is log-uniform, and the other dimensions are uniform and independent."""
        values = {name: choices[self.rng.integers(len(choices))]
                  for name, choices in self.shape_choices.items()}
        low, high = job_class.shard_count_range
        if job_class == BATCH:
            values["book"] = "stored"
            if values["launch"] == "detached" and values["input"] == "setting":
                values["input"] = "constant"  # A detached job cannot reach a client's cell.
        else:
            values["launch"] = "attached"
            low, high = np.clip(self.shard_count_range, low, high)
        if values["instruments"] == "snapshots" and job_class == MONTE_CARLO:
            values["instruments"] = "mixed"  # Simulated scenarios have no daily snapshots.
        if values["instruments"] == "snapshots":
            values["split"] = "scenario"
            # Small blocks on more shards would exceed the process count of the class.
            high = np.clip(job_class.process_count // job_class.count_min_snapshot_blocks(),
                           low, high)
        shard_count = int(low * ((high + 1) / low) ** self.rng.random())
        return Shape(min(shard_count, position_count, len(self.popularity)),
                     reports_progress=False, **values)

    def draw_job(self, job_class: JobClass, scheduled_time: float, size_scale: float = 1) -> Job:
        size_factor = size_scale * self.rng.lognormal(-SIZE_SIGMA**2 / 2, SIZE_SIGMA)
        position_count = max(round(job_class.mean_position_count * size_factor), 1)
        shape = self.draw_shape(job_class, position_count)
        shards = self.rng.choice(self.rankings[scheduled_time >= self.duration / 2],
                                 shape.shard_count, replace=False,
                                 p=None if job_class == BATCH else self.popularity)
        half_count = self.positions_per_shard // 2  # The second half of a shard is mixed.
        sizes = np.minimum((position_count + np.arange(len(shards))) // len(shards), half_count)
        starts = self.rng.integers(half_count - sizes + 1)
        if shape.instruments != "options":
            starts += half_count
        redefines = self.rng.random() < REDEFINITION_PROBABILITY
        is_structural = self.rng.random() < STRUCTURAL_REDEFINITION_FRACTION
        return Job(
            job_class,
            scheduled_time,
            shape,
            list(zip(shards.tolist(), starts.tolist(), (starts + sizes).tolist())),
            fx_rate=STORED_FX_RATE if shape.input == "dataset" else self.rng.uniform(0.5, 2),
            seed=int(self.rng.integers(10**6, 10**9)),
            redefinition=draw_redefinition(self.rng, is_structural) if redefines else None,
        )

    def draw_arrivals(self, rate_scale: float, bursts: list[tuple[float, float]],
                      burst_factor: float) -> list[Job]:
        """Returns Poisson arrivals in time order, thinned from the rate of the burst."""
        arrivals = []  # All are drawn before the jobs, so that they do not depend on the shapes.
        for job_class in INTERACTIVE_CLASSES:
            peak_rate = job_class.arrivals_per_second * rate_scale * burst_factor
            count = self.rng.poisson(peak_rate * self.duration)
            for time in self.rng.uniform(0, self.duration, count):
                is_in_burst = any(start <= time < end for start, end in bursts)
                if is_in_burst or self.rng.random() < 1 / burst_factor:
                    arrivals.append((job_class, float(time)))
        arrivals.sort(key=lambda arrival: arrival[1])
        return [self.draw_job(job_class, time) for job_class, time in arrivals]
