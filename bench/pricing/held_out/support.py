"""The description of a held-out kernel, and the functions that its twins share."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numba  # type: ignore
import numpy as np
from scipy import special  # type: ignore

Array = Any  # A NumPy array, or a scalar that broadcasts.
compile_numba: Callable[[Callable[..., Any]], Callable[..., Any]] = numba.njit
compute_cdf_array: Callable[[Array], Array] = special.ndtr


@dataclass(frozen=True)
class Kernel:
    """The Scheme kernel sees `rows` as `input-rows`, and each twin receives its columns.

    If `variate_count` is positive, each twin also receives a random generator.
    """

    rows: Array
    run_numpy: Callable[..., Array]
    run_numba: Any
    variate_count: int = 0


@compile_numba
def compute_cdf(x: float) -> float:
    return 0.5 * math.erfc(-x / math.sqrt(2.0))


def draw_rows(row_count: int, *bounds: tuple[float, float]) -> Array:
    """Returns seeded uniform rows, with a column for each (low, high) in `bounds`."""
    lows, highs = zip(*bounds)
    return np.random.default_rng(row_count).uniform(lows, highs, (row_count, len(bounds)))
