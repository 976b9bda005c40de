"""Twins of the path simulation kernels."""

import math

import numpy as np
from numpy.random import Generator

from twin import Array, Twin, draw_uniform, njit


def price_bermudan(generator: Generator, path_count: int, date_count: int) -> Array:
    dt = 1 / date_count
    discount = math.exp(-0.05 * dt)
    spots = np.ones((date_count + 1, path_count))
    for date in range(date_count):
        normals = generator.standard_normal((path_count,))
        spots[date + 1] = spots[date] * np.exp(0.03 * dt + 0.2 * math.sqrt(dt) * normals)
    cash_flows = np.maximum(1 - spots[-1], 0)
    for date in range(date_count - 1, 0, -1):
        cash_flows *= discount
        paths = np.nonzero(spots[date] < 1)[0]
        x = 1 - spots[date][paths]
        basis = np.vstack((np.ones_like(x), x, x * x))
        exercised = x > np.linalg.solve(basis @ basis.T, basis @ cash_flows[paths]) @ basis
        cash_flows[paths[exercised]] = x[exercised]
    return discount * cash_flows.mean()


@njit
def compute_exposure(generator: Generator, notionals: Array, strikes: Array,
                     maturities: Array) -> Array:
    profile = np.zeros(40)
    for _ in range(2000):
        spot = 1.0
        for date in range(40):
            spot *= math.exp(-0.00125 + 0.05 * generator.standard_normal())
            time, value = 0.25 * (date + 1), 0.0
            for notional, strike, maturity in zip(notionals, strikes, maturities):
                if maturity > time:
                    value += notional * (spot - strike * math.exp(-0.02 * (maturity - time)))
            profile[date] += max(value, 0.0) / 2000
    return profile


def compute_exposure_numpy(generator: Generator, notionals: Array, strikes: Array,
                           maturities: Array) -> Array:
    spots = np.exp(np.cumsum(-0.00125 + 0.05 * generator.standard_normal((2000, 40)), axis=1))
    profile = np.zeros(40)
    for date in range(40):
        remaining = maturities - 0.25 * (date + 1)
        values = spots[:, date, None] - strikes * np.exp(-0.02 * remaining)
        profile[date] = np.maximum(values @ (notionals * (remaining > 0)), 0).mean()
    return profile


@njit
def price_heston(generator: Generator, kappa: float, theta: float, xi: float, rho: float) -> float:
    total = 0.0
    for _ in range(8000):
        log_spot, variance = math.log(100), theta
        for _ in range(50):
            z1 = generator.standard_normal()
            z2 = rho * z1 + math.sqrt(1 - rho * rho) * generator.standard_normal()
            truncated = max(variance, 0.0)
            deviation = math.sqrt(truncated * 0.02)
            log_spot += -0.01 * truncated + deviation * z1
            variance += kappa * (theta - truncated) * 0.02 + xi * deviation * z2
        total += max(math.exp(log_spot) - 100, 0.0)
    return total / 8000


def price_heston_numpy(generator: Generator, kappa: float, theta: float, xi: float,
                       rho: float) -> Array:
    log_spots, variances = np.full(8000, math.log(100)), np.full(8000, theta)
    for z1, z2 in generator.standard_normal((8000, 50, 2)).transpose(1, 2, 0):
        truncated = np.maximum(variances, 0)
        deviations = np.sqrt(truncated * 0.02)
        log_spots += -0.01 * truncated + deviations * z1
        variances += (kappa * 0.02 * (theta - truncated)
                      + xi * deviations * (rho * z1 + math.sqrt(1 - rho * rho) * z2))
    return np.maximum(np.exp(log_spots) - 100, 0).mean()


def price_basket(generator: Generator, loadings: Array, volatilities: Array) -> Array:
    normals = generator.standard_normal((30000, 8)) @ loadings.T
    spots = 100 * np.exp(volatilities * normals - volatilities**2 / 2)
    return np.maximum(spots.sum(axis=1) / 8 - 100, 0).mean()


@njit
def price_autocallable(generator: Generator, path_count: int) -> float:
    total = 0.0
    for _ in range(path_count):
        spot, knocked_in = 1.0, False
        for month in range(1, 37):
            spot *= math.exp(-0.0005 + 0.07 * generator.standard_normal())
            knocked_in |= spot < 0.6
            if month % 12 == 0 and spot >= 1:
                total += (1 + 0.007 * month) * math.exp(-0.002 * month)
                break
        else:
            total += (spot if knocked_in else 1.0) * math.exp(-0.072)
    return total / path_count


ASSETS = np.arange(8)
TWINS = {
    "regression_monte_carlo": Twin((10000, 25), njit(price_bermudan), price_bermudan, (1, 250000)),
    "cva_exposure": Twin((draw_uniform(1, 20, -50, 100), draw_uniform(2, 20, 0.9, 1.1),
                          draw_uniform(3, 20, 1, 12)),
                         compute_exposure, compute_exposure_numpy, (1, 80000)),
    "heston_monte_carlo": Twin((1.5, 0.04, 0.5, -0.7), price_heston, price_heston_numpy,
                               (1, 800000)),
    "basket_monte_carlo": Twin((np.linalg.cholesky(0.6 ** np.abs(ASSETS[:, None] - ASSETS)),
                                0.15 + 0.02 * ASSETS),
                               njit(price_basket), price_basket, (30000, 8)),
    "autocallable": Twin((30000,), price_autocallable, None, (1, 30000 * 36)),
}
