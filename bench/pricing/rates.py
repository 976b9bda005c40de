"""Twins of the curve and bond kernels."""

import math

import numpy as np

from twin import Array, Twin, draw_uniform, njit


@njit
def bootstrap_curves(quotes: Array) -> Array:
    result, curve = np.empty(2000), np.empty(30)
    for scenario in range(2000):
        for index, rate in enumerate(quotes + 1e-5 * (scenario - 1000)):
            curve[index] = (1 - rate * curve[:index].sum()) / (1 + rate)
        result[scenario] = curve[19]
    return result


def bootstrap_curves_numpy(quotes: Array) -> Array:
    curves = np.empty((30, 2000))
    for index, rate in enumerate(quotes[:, None] + 1e-5 * np.arange(-1000, 1000)):
        curves[index] = (1 - rate * curves[:index].sum(axis=0)) / (1 + rate)
    return curves[19]


def revalue_key_rates(pillars: Array, times: Array, amounts: Array) -> Array:
    result = np.empty(20)
    for pillar in range(20):
        rates = 0.02 + 0.003 * np.sqrt(pillars)
        rates[pillar] += 0.0001
        result[pillar] = (amounts * np.exp(-np.interp(times, pillars, rates) * times)).sum()
    return result


@njit
def compute_serial(year: int, month: int, day: int) -> int:
    if month <= 2:
        year -= 1
    return (365 * year + year // 4 - year // 100 + year // 400
            + (153 * ((month + 9) % 12) + 2) // 5 + day)


@njit
def compute_year_fraction(convention: int, start: tuple[int, int, int],
                          end: tuple[int, int, int]) -> float:
    if convention == 2:
        return (360 * (end[0] - start[0]) + 30 * (end[1] - start[1]) + end[2] - start[2]) / 360
    return (compute_serial(*end) - compute_serial(*start)) / (365 if convention else 360)


@njit
def price_bonds(today: tuple[int, int, int], coupons: Array) -> Array:
    prices = np.zeros(len(coupons))
    for index, coupon in enumerate(coupons):
        start = today
        for _ in range(1 + index % 20):
            years, month = divmod(start[1] + 5, 12)
            end = (start[0] + years, month + 1, start[2])
            discount = math.exp(-0.03 * compute_year_fraction(1, today, end))
            prices[index] += coupon * compute_year_fraction(index % 3, start, end) * discount
            start = end
        prices[index] += 100 * discount
    return prices


@njit
def compute_price(rate: float, coupon: float, maturity: int) -> float:
    total = 0.0
    for time in range(1, maturity + 1):
        total += (100 + coupon if time == maturity else coupon) / (1 + rate) ** time
    return total


@njit
def compute_yields(prices: Array, coupons: Array) -> Array:
    yields = np.empty(len(prices))
    for index, coupon in enumerate(coupons):
        rate, step, maturity = 0.05, 1.0, 1 + index % 30
        while abs(step) >= 1e-10:
            price = compute_price(rate, coupon, maturity)
            slope = (compute_price(rate + 1e-6, coupon, maturity) - price) / 1e-6
            step = (price - prices[index]) / slope
            rate -= step
        yields[index] = rate
    return yields


TWINS = {
    "curve_bootstrap": Twin((0.02 + 0.004 * np.log(np.arange(1, 31)),),
                            bootstrap_curves, bootstrap_curves_numpy),
    "curve_interpolation": Twin((0.1 * np.arange(20) ** 2, draw_uniform(1, 10000, 0, 35),
                                 draw_uniform(2, 10000, -50, 100)),
                                njit(revalue_key_rates), revalue_key_rates),
    "bond_cash_flows": Twin(((2027, 1, 8), draw_uniform(1, 10000, 1, 7)), price_bonds),
    "bond_yield": Twin((draw_uniform(1, 2000, 90, 105), draw_uniform(2, 2000, 1, 7)),
                       compute_yields),
}
