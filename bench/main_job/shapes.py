"""The ways in which analysts write one risk job. jobs.scm implements them."""

from dataclasses import dataclass

DIMENSIONS = {
    "fan_out": ("map", "nested", "sub-books", "async", "spawn", "sum"),
    "book": ("stored", "captured", "arguments"),
    "split": ("position", "scenario"),
    "input": ("constant", "dataset", "parameter", "setting"),
    "result": ("f64vector", "list", "hash-table"),
    "instruments": ("options", "mixed"),
    "launch": ("attached", "detached"),
}
SHARD_COUNT_RANGES = ((1, 3), (4, 30), (31, 300), (301, 1000))
SUB_BOOK_COUNT = 12
STORED_FX_RATE = 0.875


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

    def format_call(self, arguments: str, fx_rate: float, seed: int | None) -> str:
        """Returns a call of compute-var that ends in `arguments`. A `seed` selects Monte Carlo."""
        pricer = "price-any-position" if self.instruments == "mixed" else "price-option-position"
        rates = {
            "constant": "fx-rate 1.0",
            "dataset": "(get-stored-fx-rate) 1.0",
            "parameter": "1.0 (fx-rate-parameter)",
            "setting": "fx-rate-setting 1.0" if self.fan_out == "spawn" else "1.0 fx-rate-setting",
        }[self.input]
        call = (f"(compute-var fan-out-{self.fan_out}"
                f" (make-revaluer {pricer} {rates} {'seed' if seed else '#f'})"
                f" '{self.book} '{self.split} '{self.result} {arguments})")
        if self.input == "parameter":
            call = f"(parameterize ((fx-rate-parameter fx-rate)) {call})"
        if self.launch == "detached":
            call = f"(run-detached (lambda () {call}))"
        return f"(apply (lambda (fx-rate seed) {call}) '({fx_rate!r} {seed or 0}))"
