"""The ways in which analysts write one risk job. jobs.scm implements them."""

from dataclasses import dataclass

DIMENSIONS = {
    "fan_out": ("map", "nested", "sub-books", "async", "spawn", "sum"),
    "book": ("stored", "captured", "arguments"),
    "split": ("position", "scenario"),
    "input": ("constant", "dataset", "parameter", "setting"),
    "result": ("f64vector", "list", "hash-table"),
    "instruments": ("options", "mixed", "snapshots"),
    "launch": ("attached", "detached"),
}
SHARD_COUNT_RANGES = ((1, 3), (4, 30), (31, 300), (301, 1000))
SUB_BOOK_COUNT = 12
STORED_FX_RATE = 0.875
# By scenarios and instruments, the `price-position` and `scenarios` arguments of make-revaluer.
PRICERS = {
    "historical-options": ("price-option-position", "#f"),
    "historical-mixed": ("price-any-position", "#f"),
    "historical-snapshots": ("price-position-in-snapshot", "snapshots"),
    "simulated-options": ("price-option-position", "seed"),
    "simulated-mixed": ("price-any-position", "seed"),
}
# The `fx-rate` and `scenario-fx-rate` arguments of make-revaluer.
FX_RATE_READS = {
    "constant": "fx-rate 1.0",
    "dataset": "(get-stored-fx-rate) 1.0",
    "parameter": "1.0 (fx-rate-parameter)",
    "setting": "1.0 fx-rate-setting",
}
# By name, the definition of each (name fx-rate seed) that returns a revaluer.
REVALUER_DEFINITIONS = {
    (name := f"make-{pricer_name}-{read}-revaluer"):
    f"(define ({name} fx-rate seed) (make-revaluer {pricer} {rates} {scenarios}))"
    for pricer_name, (pricer, scenarios) in PRICERS.items()
    for read, rates in FX_RATE_READS.items()
}


@dataclass(frozen=True)
class Shape:
    shard_count: int
    fan_out: str
    book: str
    split: str
    input: str
    result: str
    instruments: str
    launch: str
    reports_progress: bool

    def list_labels(self) -> list[str]:
        """Returns one label per dimension."""
        low, high = next(bounds for bounds in SHARD_COUNT_RANGES if self.shard_count <= bounds[1])
        return [f"shards={low:03}-{high}",
                *(f"{name.replace('_', '-')}={getattr(self, name)}" for name in DIMENSIONS)]

    def count_result_vectors(self, block_count: int) -> int:
        """Returns how many P&L vectors reach the caller, with `block_count` blocks in the job."""
        if self.fan_out == "sum":
            return 1
        if self.fan_out == "sub-books":
            return min(SUB_BOOK_COUNT, self.shard_count)
        if self.fan_out == "map" and self.split == "position":
            return block_count
        return self.shard_count

    def get_revaluer_name(self, is_simulated: bool) -> str:
        return (f"make-{'simulated' if is_simulated else 'historical'}-{self.instruments}"
                f"-{self.input}-revaluer")

    def format_call(self, revaluer: str, arguments: str, fx_rate: float) -> str:
        """Returns a call of compute-var that ends in `arguments`."""
        fan_out = f"fan-out-{self.fan_out}"
        if self.reports_progress:
            fan_out = f"(add-progress-reports {fan_out})"
        call = (f"(compute-var {fan_out} {revaluer}"
                f" '{self.book} '{self.split} '{self.result} {arguments})")
        if self.input == "parameter":
            call = f"(parameterize ((fx-rate-parameter {fx_rate!r})) {call})"
        if self.launch == "detached":
            call = f"(run-detached (lambda () {call}))"
        return call
