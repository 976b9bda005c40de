"""Twins of the volatility model kernels."""

import math

import numpy as np

from twin import Array, Twin, draw_uniform, njit


def compute_sabr(alpha: Array, rho: Array, nu: Array, strike: Array) -> Array:
    forward, beta, expiry = 0.031, 0.6, 2
    scale = (forward * strike) ** ((1 - beta) / 2)
    moneyness = np.log(forward / strike)
    z = nu / alpha * scale * moneyness
    x = np.log((np.sqrt(1 - 2 * rho * z + z**2) + z - rho) / (1 - rho))
    series = 1 + ((1 - beta) * moneyness) ** 2 / 24 + ((1 - beta) * moneyness) ** 4 / 1920
    correction = (((1 - beta) * alpha / scale) ** 2 / 24 + rho * beta * nu * alpha / (4 * scale)
                  + (2 - 3 * rho * rho) * nu * nu / 24)
    return alpha / scale / series * z / x * (1 + expiry * correction)


compute_sabr_numba = njit(compute_sabr)


@njit
def fit_sabr(strikes: Array, market: Array, alphas: Array, rhos: Array, nus: Array) -> Array:
    best = (math.inf, 0.0, 0.0, 0.0)
    for alpha in alphas:
        for rho in rhos:
            for nu in nus:
                error = 0.0
                for strike, quoted in zip(strikes, market):
                    error += (compute_sabr_numba(alpha, rho, nu, strike) - quoted) ** 2
                if error < best[0]:
                    best = (error, alpha, rho, nu)
    return best


def fit_sabr_numpy(strikes: Array, market: Array, *axes: Array) -> Array:
    alpha, rho, nu = (axis.ravel() for axis in np.meshgrid(*axes))
    errors = ((compute_sabr(alpha, rho, nu, strikes[:, None]) - market[:, None]) ** 2).sum(axis=0)
    best = errors.argmin()
    return errors[best], alpha[best], rho[best], nu[best]


def price_fourier(strikes: Array, kappa: float, theta: float, xi: float, rho: float) -> Array:
    prices = np.empty(len(strikes))
    u = 0.2 * (np.arange(400) + 0.5)
    for index, strike in enumerate(strikes):
        b = kappa - rho * xi * (0.5 + 1j * u)
        d = np.sqrt(b * b + xi * xi * (u * u + 0.25))
        g, decay = (b - d) / (b + d), np.exp(-d)
        exponent = (kappa * (b - d - 2 * np.log((1 - g * decay) / (1 - g)))
                    + (b - d) * (1 - decay) / (1 - g * decay))
        terms = np.exp(1j * u * math.log(100 / strike)) * np.exp(theta / xi**2 * exponent)
        integral = 0.2 * (terms.real / (u * u + 0.25)).sum()
        prices[index] = 100 - math.sqrt(100 * strike) / math.pi * integral
    return prices


@njit
def compute_likelihoods(returns: Array, betas: Array) -> Array:
    likelihoods = np.empty(len(betas))
    for index, beta in enumerate(betas):
        variance, likelihood = 1e-4, 0.0
        for value in returns:
            likelihood -= (math.log(variance) + value**2 / variance) / 2
            variance = 2e-6 + 0.08 * value**2 + beta * variance
        likelihoods[index] = likelihood
    return likelihoods


def compute_likelihoods_numpy(returns: Array, betas: Array) -> Array:
    variances, likelihoods = np.full(len(betas), 1e-4), np.zeros(len(betas))
    for squared in returns**2:
        likelihoods -= (np.log(variances) + squared / variances) / 2
        variances = 2e-6 + 0.08 * squared + betas * variances
    return likelihoods


@njit
def compute_ewma(history: Array, decay: float) -> Array:
    asset_count = history.shape[1]
    covariance = np.zeros((asset_count, asset_count))
    for returns in history:
        for i in range(asset_count):
            for j in range(asset_count):
                covariance[i, j] = decay * covariance[i, j] + (1 - decay) * returns[i] * returns[j]
    return covariance


def compute_ewma_numpy(history: Array, decay: float) -> Array:
    covariance: Array = 0.0
    for returns in history:
        covariance = decay * covariance + np.outer((1 - decay) * returns, returns)
    return covariance


STRIKES = 0.01 + 0.004 * np.arange(15)
STEPS = np.arange(20)
TWINS = {
    "sabr_calibration": Twin((STRIKES, 0.2 + 60 * (STRIKES - 0.04) ** 2, 0.03 + 0.002 * STEPS,
                              -0.6 + 0.06 * STEPS, 0.1 + 0.04 * STEPS), fit_sabr, fit_sabr_numpy),
    "heston_fourier": Twin((np.arange(75.0, 125.0), 1.5, 0.04, 0.5, -0.7),
                           njit(price_fourier), price_fourier),
    "garch_likelihood": Twin((draw_uniform(1, 2500, -0.02, 0.02), 0.5 + 0.001 * np.arange(400)),
                             compute_likelihoods, compute_likelihoods_numpy),
    "ewma_covariance": Twin((draw_uniform(1, 45000, -0.02, 0.02).reshape(750, 60), 0.94),
                            compute_ewma, compute_ewma_numpy),
}
