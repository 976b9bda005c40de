"""What the Python twins of the Scheme kernels have in common."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar, cast

import numba  # type: ignore
import numpy as np
from scipy import special  # type: ignore

Array = Any  # A NumPy array, or a scalar that broadcasts.
Function = TypeVar("Function", bound=Callable[..., Any])

normal_cdf = special.ndtr


@dataclass
class Twin:
    """Both functions take `inputs`, preceded by a generator if `variate_shape` is set.

    `variate_shape` is the kernel's stream count, and the most variates that it draws per stream.
    """

    inputs: tuple[Any, ...]
    run_numba: Any
    run_numpy: Callable[..., Array] | None = None
    variate_shape: tuple[int, int] | None = None


class ReplayGenerator:
    """Returns the normal variates of (make-rng 1 stream), one stream after another."""

    def __init__(self, stream_count: int, variate_count: int) -> None:
        # NumPy increments the counter before its first use.
        words: Array = np.array([np.random.Philox(key=1 + (stream << 64), counter=2**256 - 1)
                                 .random_raw(variate_count) for stream in range(stream_count)])
        self.variates = special.ndtri((words.ravel() >> np.uint64(11) | np.uint64(1)) * 2.0**-53)
        self.offset = 0

    def standard_normal(self, shape: tuple[int, ...] = ()) -> Array:
        start = self.offset
        self.offset += math.prod(shape)
        return self.variates[start:self.offset].reshape(shape) if shape else self.variates[start]


def njit(function: Function) -> Function:
    return cast(Function, numba.njit(function))


def make_typed_dictionaries(dictionaries: list[dict[str, float]]) -> Any:
    return numba.typed.List([numba.typed.Dict(dictionary.items()) for dictionary in dictionaries])


def make_typed_list(elements: list[str]) -> Any:
    return numba.typed.List(elements)


def draw_uniform(seed: int, count: int, low: float, high: float) -> Array:
    index = np.arange(count, dtype=np.int64)
    residue = (index + 7919 * seed) * (index + seed + 104729) * 48271 % 1000003
    return low + (high - low) * ((residue + 0.5) / 1000003)


@njit
def compute_normal_cdf(x: float) -> float:
    return 0.5 * math.erfc(-x * math.sqrt(0.5))
