#!/usr/bin/python3
"""Writes src/math/tables.cpp. Needs python3-mpmath and clang-format.

src/math/tables.h specifies each table. Changing a table changes the bits of
results, including the variates of rng-normal!.
"""

import struct
import subprocess
from pathlib import Path
from typing import Any, Callable, Iterator

from mpmath import mp  # type: ignore[import]

Real = Any  # mpmath has no type annotations.
Row = list[float]
mp.prec = 200


def round_to_multiple(value: Real, exponent: int) -> float:
    """Rounds `value` to the nearest multiple of 2**exponent."""
    return float(mp.ldexp(mp.nint(mp.ldexp(value, -exponent)), exponent))


def split_value(value: Real) -> Row:
    return [float(value), float(value - float(value))]


def decode_double(bits: int) -> Real:
    return mp.mpf(struct.unpack("<d", struct.pack("<Q", bits))[0])


def fit_polynomial(function: Callable[[Real], Real], low: Real, high: Real, count: int) -> Row:
    """Returns `count` Chebyshev-fit coefficients, constant term first."""
    return [float(term) for term in reversed(mp.chebyfit(function, [low, high], count))]


def fit_centered(function: Callable[[Real], Real], center: Real, radius: Real, count: int) -> Row:
    return fit_polynomial(lambda offset: function(center + offset), -radius, radius, count)


def generate_exp_rows() -> Iterator[Row]:
    for index in range(512):
        power = mp.power(2, mp.mpf(index) / 512)
        yield [float(power), float(power / float(power) - 1)]


def generate_log_rows() -> Iterator[Row]:
    for index in range(256):
        low, high = (decode_double(0x3FE6000000000000 + (i << 44)) for i in (index, index + 1))
        inverse = round_to_multiple(2 / (low + high), -9 if low >= 1 else -8)
        if 1 in (low, high):
            inverse = 1.0
        assert max(abs(low * inverse - 1), abs(high * inverse - 1)) <= 2**-8
        logarithm = -mp.log(inverse)
        leading = round_to_multiple(logarithm, -42)
        yield [inverse, leading, float(logarithm - leading)]


def generate_sine_rows() -> Iterator[Row]:
    for index in range(256):
        sine, cosine = mp.sinpi(mp.mpf(index) / 128), mp.cospi(mp.mpf(index) / 128)
        power = mp.sign(cosine) * 2 ** mp.nint(mp.log(abs(cosine), 2)) if cosine else 0
        yield split_value(sine) + [float(power), float(cosine - power)]


def compute_quantile(probability: Real) -> Real:
    if probability > 1e-6:
        return mp.sqrt(2) * mp.erfinv(2 * probability - 1)
    logarithm = mp.log(probability)
    return mp.findroot(lambda x: mp.log(mp.ncdf(x)) - logarithm, -mp.sqrt(-2 * logarithm))


def compute_quantile_slope(probability: Real) -> Real:
    offset = probability - 0.5
    return compute_quantile(probability) / offset if offset else mp.sqrt(2 * mp.pi)


def generate_binade_rows(function: Callable[[Real], Real], exponent: int, count: int) -> list[Row]:
    """Fits `count` intervals, eight per binade, starting at 2**exponent."""
    bounds = [decode_double(((1023 + exponent) << 52) + (i << 49)) for i in range(count + 1)]
    return [fit_centered(function, (low + high) / 2, (high - low) / 2, 11)
            for low, high in zip(bounds, bounds[1:])]


def compute_scaled_tail(inverse_square: Real) -> Real:
    x = 1 / mp.sqrt(inverse_square)
    return mp.ncdf(-x) * x * mp.exp(x * x / 2)


def format_row(row: Row) -> str:
    return "{" + ", ".join(value.hex() for value in row) + "}"


def format_rows(rows: Iterator[Row] | list[Row]) -> str:
    return "{" + ", ".join(map(format_row, rows)) + "}"


def format_inverse_two_pi() -> str:
    with mp.workprec(1500):
        bits = int(mp.floor(mp.ldexp(1 / (2 * mp.pi), 64 * 20)))
    return "{" + ", ".join(hex(bits >> (64 * i) & (2**64 - 1)) for i in range(20, -1, -1)) + "}"


def generate_tables() -> dict[str, str]:
    return {
        "ExpEntry kExpTable[512]": format_rows(generate_exp_rows()),
        "LogEntry kLogTable[256]": format_rows(generate_log_rows()),
        "SineEntry kSineTable[256]": format_rows(generate_sine_rows()),
        "uint64_t kInverseTwoPiBits[21]": format_inverse_two_pi(),
        "DoubleDouble kAtanTable[65]": format_rows(
            [split_value(mp.atan(mp.mpf(index) / 64)) for index in range(65)]),
        "double kAsinCoefficients[14]": format_row(fit_polynomial(
            lambda z: (mp.asin(mp.sqrt(z)) / mp.sqrt(z) - 1) / z, 0, 0.25, 14)),
        "double kNormalCdfTable[97][10]": format_rows(
            [fit_centered(lambda x: mp.ncdf(-x), index / 16, 1 / 32, 10) for index in range(97)]),
        "double kNormalTailCoefficients[15]": format_row(
            fit_polynomial(compute_scaled_tail, 0, mp.mpf(1) / 36, 15)),
        "double kCentralQuantileTable[81][11]": format_rows(generate_binade_rows(
            compute_quantile_slope, -11, 81)),
        "double kTailQuantileTable[34][11]": format_rows(generate_binade_rows(
            lambda t: -compute_quantile(mp.exp(-t * t / 2)), 1, 34)),
    }


def main() -> None:
    path = Path(__file__).resolve().parent.parent / "src/math/tables.cpp"
    definitions = "".join(f"alignas(64) const {declaration} = {initializer};\n\n"
                          for declaration, initializer in generate_tables().items())
    path.write_text("// Generated by scripts/generate_math_tables.py. Do not edit.\n"
                    '#include "math/tables.h"\n\nnamespace alate::math {\n\n'
                    f"{definitions}}}  // namespace alate::math\n")
    subprocess.run(["clang-format", "-i", path], check=True)


if __name__ == "__main__":
    main()
