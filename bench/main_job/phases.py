"""Parses the fields of phases.scm, and converts their timestamps to the clock of this machine."""

from collections.abc import Iterator
from dataclasses import dataclass, field

SECONDS_PER_JIFFY = 1e-6


@dataclass
class ExecutorSpan:
    """The blocks that one node computed for a job. Hedges that lost are not included."""

    node: str
    start: float
    end: float
    block_seconds: float  # The sum of the blocks' durations, which may overlap.
    valuation_count: int


@dataclass
class Trace:
    """All times are seconds from the job's scheduled arrival."""

    start: float  # The client has read and compiled the request.
    launch: float  # It has built the book and its blocks, and calls the fan-out.
    receipt: float  # All results have reached it.
    end: float  # It has summed them and computed the VaR.
    executors: list[ExecutorSpan]


def split_records(fields: list[str], number_count: int) -> Iterator[tuple[str, list[float]]]:
    """Yields each node name in `fields` with the `number_count` numbers that follow it."""
    for index in range(0, len(fields), number_count + 1):
        yield fields[index], list(map(float, fields[index + 1:index + 1 + number_count]))


@dataclass
class Calibration:
    """By server, its fastest round trip, its speed, and samples of (Unix time, clock offset)."""

    round_trip_seconds: dict[str, float] = field(default_factory=dict)
    valuation_seconds: dict[str, float] = field(default_factory=dict)
    clock_offsets: dict[str, list[tuple[float, float]]] = field(default_factory=dict)

    def add_clocks(self, fields: list[str]) -> None:
        for node, jiffies in split_records(fields, 3):
            round_trip, local_time, server_time = (count * SECONDS_PER_JIFFY for count in jiffies)
            self.round_trip_seconds.setdefault(node, round_trip)
            self.clock_offsets.setdefault(node, []).append((local_time, server_time - local_time))

    def add_valuation_times(self, fields: list[str]) -> None:
        for node, (jiffies,) in split_records(fields, 1):
            self.valuation_seconds[node] = jiffies * SECONDS_PER_JIFFY

    def convert_to_local_time(self, node: str, jiffy: float) -> float:
        """Interpolates between the first and last offset of `node`. A client has no offset."""
        time = jiffy * SECONDS_PER_JIFFY
        samples = self.clock_offsets.get(node, [(0, 0)])
        (first_time, first_offset), (last_time, last_offset) = samples[0], samples[-1]
        drift = (last_offset - first_offset) / (last_time - first_time) if samples[1:] else 0
        return (time - first_offset + drift * first_time) / (1 + drift)

    def parse_trace(self, fields: list[str], arrival_unix_time: float) -> Trace:
        def convert_time(node: str, jiffy: float) -> float:
            return round(self.convert_to_local_time(node, jiffy) - arrival_unix_time, 6)

        (caller, jiffies), *spans = split_records(fields, 4)
        start, launch, receipt, end = (convert_time(caller, jiffy) for jiffy in jiffies)
        return Trace(start, launch, receipt, end, [
            ExecutorSpan(node, convert_time(node, first_start), convert_time(node, last_end),
                         duration * SECONDS_PER_JIFFY, int(valuation_count))
            for node, (first_start, last_end, duration, valuation_count) in spans])
