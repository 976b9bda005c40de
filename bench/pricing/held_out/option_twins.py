"""NumPy and Numba twins of the held-out option pricing kernels."""

import math
from typing import Any

import numpy as np

from support import Array, Kernel, compile_numba, compute_cdf, compute_cdf_array, draw_rows

LOG_JUMP = -0.1 + 0.15 ** 2 / 2
JUMP_DRIFT = 0.03 - 0.8 * (math.exp(LOG_JUMP) - 1)


def price_merton_numpy(columns: Array) -> Array:
    side, strike, expiry, volatility = columns
    sign = np.where(side < 0.5, 1.0, -1.0)
    expected_count = 0.8 * math.exp(LOG_JUMP) * expiry
    weight = np.exp(-expected_count)
    log_moneyness = np.log(100 / strike)
    prices = np.zeros_like(strike)
    for n in range(16):
        growth = JUMP_DRIFT * expiry + n * LOG_JUMP
        deviation = np.sqrt(volatility ** 2 * expiry + n * 0.15 ** 2)
        d1 = (log_moneyness + growth) / deviation + deviation / 2
        prices += weight * sign * (
            100 * compute_cdf_array(sign * d1)
            - strike * np.exp(-growth) * compute_cdf_array(sign * (d1 - deviation)))
        weight *= expected_count / (n + 1)
    return prices.sum(), prices.max()


@compile_numba
def price_merton_numba(columns: Array) -> Array:
    prices = np.zeros(columns.shape[1])
    for index in range(len(prices)):
        side, strike, expiry, volatility = columns[:, index]
        sign = 1.0 if side < 0.5 else -1.0
        expected_count = 0.8 * math.exp(LOG_JUMP) * expiry
        weight = math.exp(-expected_count)
        for n in range(16):
            growth = JUMP_DRIFT * expiry + n * LOG_JUMP
            deviation = math.sqrt(volatility ** 2 * expiry + n * 0.15 ** 2)
            d1 = (math.log(100 / strike) + growth) / deviation + deviation / 2
            prices[index] += weight * sign * (
                100 * compute_cdf(sign * d1)
                - strike * math.exp(-growth) * compute_cdf(sign * (d1 - deviation)))
            weight *= expected_count / (n + 1)
    return prices.sum(), prices.max()


SWING_NODES = np.arange(121) - 60
SWING_DRIFT = -0.01 * SWING_NODES
SWING_UP = 1 / 6 + 0.5 * (SWING_DRIFT ** 2 + SWING_DRIFT)
SWING_MIDDLE = 2 / 3 - SWING_DRIFT ** 2
SWING_DOWN = 1 / 6 + 0.5 * (SWING_DRIFT ** 2 - SWING_DRIFT)
SWING_DISCOUNT = math.exp(-0.03 / 365)


def price_swing_numpy(columns: Array) -> Array:
    values = np.zeros((91, 121))
    for forward in columns[0, ::-1]:
        padded = np.concatenate((values[:, :1], values, values[:, -1:]), axis=1)
        hold = SWING_DISCOUNT * (
            SWING_UP * padded[:, 2:] + SWING_MIDDLE * values + SWING_DOWN * padded[:, :-2])
        values[1:] = np.maximum(hold[1:], hold[:-1] + (forward * np.exp(0.04 * SWING_NODES) - 30))
    return values[[1, 30, 90], 60]


@compile_numba
def compute_swing_expectation(grid: Array, rights: int, j: int) -> Array:
    return SWING_DISCOUNT * (SWING_UP[j] * grid[rights, min(j + 1, 120)]
                             + SWING_MIDDLE[j] * grid[rights, j]
                             + SWING_DOWN[j] * grid[rights, max(j - 1, 0)])


@compile_numba
def price_swing_numba(columns: Array) -> Array:
    later, current = np.zeros((91, 121)), np.zeros((91, 121))
    for forward in columns[0, ::-1]:
        payoff = forward * np.exp(0.04 * SWING_NODES) - 30
        for rights in range(1, 91):
            for j in range(121):
                current[rights, j] = max(
                    compute_swing_expectation(later, rights, j),
                    payoff[j] + compute_swing_expectation(later, rights - 1, j))
        later, current = current, later
    return later[1, 60], later[30, 60], later[90, 60]


FIXING_DRIFT = (0.01 - 0.5 * 0.1 ** 2) / 12
FIXING_DEVIATION = 0.1 * math.sqrt(1 / 12)
FIXING_DISCOUNTS = np.exp(-0.03 * np.arange(1, 25) / 12)


def price_target_forwards_numpy(columns: Array, rng: Any) -> Array:
    shocks = FIXING_DRIFT + FIXING_DEVIATION * rng.standard_normal((20000, 24))
    paths = 1.1 * np.exp(np.cumsum(shocks, axis=1))
    prices = []
    for strike, target, leverage in columns.T:
        gains = paths - strike
        accrued = np.minimum(np.cumsum(np.maximum(gains, 0), axis=1), target)
        losses = leverage * np.minimum(gains, 0) * (accrued < target)
        prices.append(((np.diff(accrued, prepend=0) + losses) @ FIXING_DISCOUNTS).mean())
    return prices


@compile_numba
def price_target_forwards_numba(columns: Array, rng: Any) -> Array:
    totals = np.zeros(columns.shape[1])
    path = np.empty(24)
    for _ in range(20000):
        spot = 1.1
        for month in range(24):
            spot *= math.exp(FIXING_DRIFT + FIXING_DEVIATION * rng.standard_normal())
            path[month] = spot
        for index in range(len(totals)):
            strike, target, leverage = columns[:, index]
            accrued = value = 0.0
            for month in range(24):
                gain = path[month] - strike
                if gain < 0:
                    value += FIXING_DISCOUNTS[month] * leverage * gain
                elif accrued + gain >= target:
                    value += FIXING_DISCOUNTS[month] * (target - accrued)
                    break
                else:
                    accrued += gain
                    value += FIXING_DISCOUNTS[month] * gain
            totals[index] += value
    return totals / 20000


def evaluate_spread_numpy(z: Array, terms: Array) -> Array:
    long_forward, short_forward, fixed_strike, shift, residual, deviation = terms
    forward = long_forward * np.exp(shift * (z - shift / 2))
    strike = fixed_strike + short_forward * np.exp(deviation * (z - deviation / 2))
    d1 = np.log(forward / strike) / residual + residual / 2
    return 0.3989422804014327 * np.exp(-0.5 * z * z) * (
        forward * compute_cdf_array(d1) - strike * compute_cdf_array(d1 - residual))


def price_spreads_numpy(columns: Array) -> Array:
    """Refines the intervals of all options together, one level of bisection at a time."""
    terms = np.array([*columns[:3], columns[5] * columns[3],
                      columns[3] * np.sqrt(1 - columns[5] ** 2), columns[4]])
    a, width, tolerance, total = np.full(columns.shape[1], -7.0), 14.0, 1e-6, 0.0
    fa, fm, fb = (evaluate_spread_numpy(z, terms) for z in (-7.0, 0.0, 7.0))
    while a.size:
        f_left = evaluate_spread_numpy(a + width / 4, terms)
        f_right = evaluate_spread_numpy(a + 3 * width / 4, terms)
        halves = width / 12 * (fa + 4 * f_left + 2 * fm + 4 * f_right + fb)
        difference = halves - width / 6 * (fa + 4 * fm + fb)
        is_open = np.abs(difference) > 15 * tolerance
        total += (halves + difference / 15)[~is_open].sum()
        a, fa, fm, fb = (np.concatenate((left[is_open], right[is_open])) for left, right in (
            (a, a + width / 2), (fa, fm), (f_left, f_right), (fm, fb)))
        terms = np.tile(terms[:, is_open], 2)
        width, tolerance = width / 2, tolerance / 2
    return total


@compile_numba
def evaluate_spread_numba(z: float, terms: Any) -> Array:
    forward = terms[0] * math.exp(terms[3] * (z - terms[3] / 2))
    strike = terms[2] + terms[1] * math.exp(terms[5] * (z - terms[5] / 2))
    d1 = math.log(forward / strike) / terms[4] + terms[4] / 2
    value = forward * compute_cdf(d1) - strike * compute_cdf(d1 - terms[4])
    return 0.3989422804014327 * math.exp(-0.5 * z * z) * value


@compile_numba
def refine_spread(terms: Any, a: float, b: float, fa: float, fm: float, fb: float,
                  tolerance: float) -> Array:
    m = (a + b) / 2
    f_left = evaluate_spread_numba((a + m) / 2, terms)
    f_right = evaluate_spread_numba((m + b) / 2, terms)
    halves = (b - a) / 12 * (fa + 4 * f_left + 2 * fm + 4 * f_right + fb)
    difference = halves - (b - a) / 6 * (fa + 4 * fm + fb)
    if abs(difference) <= 15 * tolerance:
        return halves + difference / 15
    return (refine_spread(terms, a, m, fa, f_left, fm, tolerance / 2)
            + refine_spread(terms, m, b, fm, f_right, fb, tolerance / 2))


@compile_numba
def price_spreads_numba(columns: Array) -> Array:
    total = 0.0
    for row in columns.T:
        terms = (row[0], row[1], row[2], row[5] * row[3], row[3] * math.sqrt(1 - row[5] ** 2),
                 row[4])
        total += refine_spread(terms, -7.0, 7.0, evaluate_spread_numba(-7.0, terms),
                               evaluate_spread_numba(0.0, terms),
                               evaluate_spread_numba(7.0, terms), 1e-6)
    return total


def backtest_hedge_numpy(columns: Array, rng: Any) -> Array:
    strike, volatility, rate, cost, band = columns[:, 0]
    dt = 1 / 252
    returns = np.exp((0.06 - volatility ** 2 / 2) * dt
                     + volatility * math.sqrt(dt) * rng.standard_normal((5000, 63)))
    spot, cash, shares = np.full(5000, 100.0), np.full(5000, 4.5), np.zeros(5000)
    for day in range(63):
        remaining = (63 - day) * dt
        delta = compute_cdf_array((np.log(spot / strike) + (rate + volatility ** 2 / 2) * remaining)
                                  / (volatility * math.sqrt(remaining)))
        quantity = np.where(np.abs(delta - shares) > band, delta - shares, 0)
        cash = (cash - (quantity + cost * np.abs(quantity)) * spot) * math.exp(rate * dt)
        shares += quantity
        spot *= returns[:, day]
    profits = cash + shares * spot - np.maximum(spot - strike, 0)
    return profits.mean(), profits.std(ddof=1), np.quantile(profits, 0.01)


@compile_numba
def backtest_hedge_numba(columns: Array, rng: Any) -> Array:
    strike, volatility, rate, cost, band = columns[:, 0]
    dt = 1 / 252
    drift, growth = (0.06 - volatility ** 2 / 2) * dt, math.exp(rate * dt)
    profits = np.empty(5000)
    for path in range(5000):
        spot, cash, shares = 100.0, 4.5, 0.0
        for day in range(63):
            remaining = (63 - day) * dt
            delta = compute_cdf((math.log(spot / strike) + (rate + volatility ** 2 / 2) * remaining)
                                / (volatility * math.sqrt(remaining)))
            if abs(delta - shares) > band:
                cash -= (delta - shares + cost * abs(delta - shares)) * spot
                shares = delta
            cash *= growth
            spot *= math.exp(drift + volatility * math.sqrt(dt) * rng.standard_normal())
        profits[path] = cash + shares * spot - max(spot - strike, 0.0)
    return profits.mean(), profits.std() * math.sqrt(5000 / 4999), np.quantile(profits, 0.01)


KERNELS = {
    "merton_jump_series": Kernel(draw_rows(10000, (0, 1), (70, 130), (0.1, 2), (0.1, 0.4)),
                                 price_merton_numpy, price_merton_numba),
    "swing_option": Kernel(draw_rows(365, (26, 34)), price_swing_numpy, price_swing_numba),
    "target_redemption": Kernel(draw_rows(4, (1.05, 1.12), (0.2, 0.6), (1, 2)),
                                price_target_forwards_numpy, price_target_forwards_numba,
                                20000 * 24),
    "spread_quadrature": Kernel(
        draw_rows(800, (90, 120), (80, 100), (1, 15), (0.15, 0.4), (0.15, 0.4), (0.2, 0.9)),
        price_spreads_numpy, price_spreads_numba),
    "hedging_backtest": Kernel(np.array([[100, 0.2, 0.03, 0.001, 0.03]]),
                               backtest_hedge_numpy, backtest_hedge_numba, 5000 * 63),
}
