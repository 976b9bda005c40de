"""The volatility skew, which is the part of the pricer that analysts redefine."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

# Scheme expressions of x and their NumPy equivalents. Each is continuous and maps [-1, 1] into
# itself, so any composition keeps the volatility positive and the comparison well-conditioned.
OPERATIONS: dict[str, Callable[[Floats], Floats]] = {
    "(- x)": np.negative,
    "(abs x)": np.abs,
    "(* x x)": np.square,
    "(* 0.5 (+ x 1.0))": lambda x: (x + 1) / 2,
    "(* x (- 1.0 (abs x)))": lambda x: np.asarray(x - x * np.abs(x)),
    "(max (- x 0.25) -1.0)": lambda x: np.maximum(x - 0.25, -1),
    "(/ x (+ 1.0 (* x x)))": lambda x: x / (1 + x**2),
    "(if (< x 0.0) (* 0.5 x) x)": lambda x: np.where(x < 0, x / 2, x),
}
OPERATION_COUNT_RANGE = (4, 6)  # About 300,000 structures, so two clients rarely share one.
SMILE_WEIGHT = 0.05


@dataclass(frozen=True)
class Skew:
    """The default is the definition in model.scm. The smile term composes `operations`."""

    slope: float = 0.1
    operations: tuple[str, ...] = ()

    def format_definition(self) -> str:
        body = f"(- 1.0 (* {self.slope!r} moneyness))"
        if self.operations:
            bindings = " ".join(f"(x {operation})" for operation in self.operations)
            body = f"(let* ((x moneyness) {bindings}) (+ {body} (* {SMILE_WEIGHT} x)))"
        return f"(define (compute-volatility-skew moneyness) {body})"

    def compute_factors(self, moneyness: Floats) -> Floats:
        factors = 1 - self.slope * moneyness
        if not self.operations:
            return factors
        smile = moneyness
        for operation in self.operations:
            smile = OPERATIONS[operation](smile)
        return factors + SMILE_WEIGHT * smile

    def apply_redefinition(self, redefinition: "Skew") -> "Skew":
        """A `redefinition` without operations changes only the slope, which is a literal."""
        return replace(redefinition, operations=redefinition.operations or self.operations)


def draw_redefinition(rng: np.random.Generator, is_structural: bool) -> Skew:
    count = rng.integers(*OPERATION_COUNT_RANGE, endpoint=True) if is_structural else 0
    return Skew(rng.uniform(0.05, 0.5), tuple(rng.choice(list(OPERATIONS), count).tolist()))
