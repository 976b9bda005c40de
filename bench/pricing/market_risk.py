"""Twins of the Greeks, stress and VaR kernels."""

import math
from collections.abc import Callable

import numpy as np

from twin import (Array, Twin, compute_normal_cdf, draw_uniform, make_typed_dictionaries,
                  make_typed_list, njit, normal_cdf)


def make_call_pricer(cdf: Callable[[Array], Array]) -> Callable[..., Array]:
    def price(spot: Array, rate: Array, volatility: Array, strike: Array, expiry: Array) -> Array:
        deviation = volatility * np.sqrt(expiry)
        d1 = (np.log(spot / strike) + rate * expiry) / deviation + deviation / 2
        return spot * cdf(d1) - strike * np.exp(-rate * expiry) * cdf(d1 - deviation)
    return price


def make_digital_pricer(cdf: Callable[[Array], Array]) -> Callable[..., Array]:
    def price(spot: Array, rate: Array, volatility: Array, strike: Array, expiry: Array) -> Array:
        drift = (rate - volatility**2 / 2) * expiry
        d2 = (np.log(spot / strike) + drift) / (volatility * np.sqrt(expiry))
        return np.exp(-rate * expiry) * cdf(d2)
    return price


price_call = njit(make_call_pricer(compute_normal_cdf))
price_calls = make_call_pricer(normal_cdf)
price_digital = njit(make_digital_pricer(compute_normal_cdf))
price_digitals = make_digital_pricer(normal_cdf)


@njit
def compute_greeks(markets: Array, strikes: Array, expiries: Array) -> Array:
    totals = np.zeros(5)
    for strike, expiry in zip(strikes, expiries):
        for index, (spot, rate, volatility) in enumerate(markets):
            totals[index] += price_call(spot, rate, volatility, strike, expiry)
    base, up, down, vega, rho = totals
    return (up - down) / 2, up + down - 2 * base, vega - base, rho - base


def compute_greeks_numpy(markets: Array, strikes: Array, expiries: Array) -> Array:
    base, up, down, vega, rho = (price_calls(*market, strikes, expiries).sum()
                                 for market in markets)
    return (up - down) / 2, up + down - 2 * base, vega - base, rho - base


@njit
def stress_book(strikes: Array, expiries: Array, quantities: Array) -> Array:
    totals = np.zeros((21, 9, 10))
    for row, column, trade in np.ndindex(21, 9, len(strikes)):
        totals[row, column, trade % 10] += quantities[trade] * price_call(
            80.0 + 2 * row, 0.03, 0.1 + 0.05 * column, strikes[trade], expiries[trade])
    return totals


def stress_book_numpy(strikes: Array, expiries: Array, quantities: Array) -> Array:
    volatilities = 0.1 + 0.05 * np.arange(9)[:, None]
    return [(quantities * price_calls(spot, 0.03, volatilities, strikes, expiries))
            .reshape(9, -1, 10).sum(axis=1) for spot in range(80, 121, 2)]


@njit
def compute_mixed_var(markets: Array, strikes: Array, expiries: Array, quantities: Array) -> Array:
    values = np.zeros(len(markets))
    for index, (spot, rate, volatility) in enumerate(markets):
        for trade, expiry in enumerate(expiries):
            if trade % 4 == 0:
                price = spot
            elif trade % 4 == 1:
                price = 100 * math.exp(-rate * expiry)
            elif trade % 4 == 2:
                price = price_call(spot, rate, volatility, strikes[trade], expiry)
            else:
                price = price_digital(spot, rate, volatility, strikes[trade], expiry)
            values[index] += quantities[trade] * price
    return np.quantile(values[1:] - values[0], 0.01)


def compute_mixed_var_numpy(markets: Array, strikes: Array, expiries: Array,
                            quantities: Array) -> Array:
    spot, rate, _ = columns = markets.T[:, :, None]
    values = (spot[:, 0] * quantities[::4].sum()
              + 100 * np.exp(-rate * expiries[1::4]) @ quantities[1::4]
              + price_calls(*columns, strikes[2::4], expiries[2::4]) @ quantities[2::4]
              + price_digitals(*columns, strikes[3::4], expiries[3::4]) @ quantities[3::4])
    return np.quantile(values[1:] - values[0], 0.01)


@njit
def compute_sensitivity_var(scenarios: list[dict[str, float]], factors: list[str], deltas: Array,
                            gammas: Array) -> Array:
    profits = np.zeros(len(scenarios))
    for index, scenario in enumerate(scenarios):
        for factor, delta, gamma in zip(factors, deltas, gammas):
            shock = scenario[factor]
            profits[index] += delta * shock + 0.5 * gamma * shock * shock
    return np.quantile(profits, 0.01)


BOOK = (draw_uniform(1, 1000, 80, 120), draw_uniform(2, 1000, 0.1, 3), np.arange(1000) % 17 - 5.0)
BASE_MARKET = (100.0, 0.03, 0.2)
BUMPED_MARKETS = ((101.0, 0.03, 0.2), (99.0, 0.03, 0.2), (100.0, 0.03, 0.21), (100.0, 0.0301, 0.2))
SCENARIOS = zip(draw_uniform(3, 500, 95, 105), draw_uniform(4, 500, 0.02, 0.04),
                draw_uniform(5, 500, 0.15, 0.25))
FACTORS = [f"EQ{index % 100}" for index in range(1000)]
SHOCKS = [dict(zip(FACTORS, row)) for row in draw_uniform(3, 50000, -0.05, 0.05).reshape(500, 100)]
TWINS = {
    "parameter_greeks": Twin(((BASE_MARKET, *BUMPED_MARKETS), draw_uniform(1, 20000, 80, 120),
                              draw_uniform(2, 20000, 0.1, 3)),
                             compute_greeks, compute_greeks_numpy),
    "stress_grid": Twin(BOOK, stress_book, stress_book_numpy),
    "mixed_book_var": Twin((np.array([BASE_MARKET, *SCENARIOS]), *BOOK),
                           compute_mixed_var, compute_mixed_var_numpy),
    "sensitivity_var": Twin((make_typed_dictionaries(SHOCKS), make_typed_list(FACTORS),
                             draw_uniform(1, 1000, -50, 100), draw_uniform(2, 1000, -10, 10)),
                            compute_sensitivity_var),
}
