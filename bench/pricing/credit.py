"""Twins of the credit kernels."""

import math

import numpy as np
from numpy.random import Generator

from twin import Array, Twin, compute_normal_cdf, draw_uniform, njit, normal_cdf


@njit
def simulate_tranche(generator: Generator, thresholds: Array, losses: Array) -> float:
    total = 0.0
    for _ in range(8000):
        market, pool_loss = generator.standard_normal(), 0.0
        for threshold, loss in zip(thresholds, losses):
            if math.sqrt(0.3) * market + math.sqrt(0.7) * generator.standard_normal() < threshold:
                pool_loss += loss
        total += min(pool_loss, 5.0)
    return total / 8000


def simulate_tranche_numpy(generator: Generator, thresholds: Array, losses: Array) -> Array:
    normals = generator.standard_normal((8000, 126))
    defaults = math.sqrt(0.3) * normals[:, :1] + math.sqrt(0.7) * normals[:, 1:] < thresholds
    return np.minimum(defaults @ losses, 5).mean()


@njit
def compute_distribution(thresholds: Array, markets: Array) -> Array:
    total = np.zeros(126)
    for market in markets:
        masses = np.zeros(126)
        masses[0] = 1
        for name, threshold in enumerate(thresholds):
            probability = compute_normal_cdf((threshold - 0.6 * market) / 0.8)
            for count in range(name + 1, 0, -1):
                masses[count] = masses[count] * (1 - probability) + masses[count - 1] * probability
            masses[0] *= 1 - probability
        total += 0.08 / math.sqrt(2 * math.pi) * math.exp(-0.5 * market * market) * masses
    return total


def compute_distribution_numpy(thresholds: Array, markets: Array) -> Array:
    masses = np.zeros((126, len(markets)))
    masses[0] = 1
    for count, probability in enumerate(normal_cdf((thresholds[:, None] - 0.6 * markets) / 0.8), 1):
        defaulted = masses[:count] * probability
        masses[:count] *= 1 - probability
        masses[1:count + 1] += defaulted
    return masses @ (0.08 / math.sqrt(2 * math.pi) * np.exp(-0.5 * markets**2))


@njit
def imply_hazards(spreads: Array, times: Array) -> Array:
    hazards = np.empty(len(spreads))
    for index, spread in enumerate(spreads):
        low, high = 0.0, 1.0
        for _ in range(40):
            middle, annuity, protection, previous = (low + high) / 2, 0.0, 0.0, 1.0
            for time in times:
                survival, discount = math.exp(-middle * time), math.exp(-0.03 * time)
                annuity += 91 / 360 * discount * (survival + previous) / 2
                protection += 0.6 * discount * (previous - survival)
                previous = survival
            low, high = (low, middle) if protection > spread * annuity else (middle, high)
        hazards[index] = (low + high) / 2
    return hazards


def imply_hazards_numpy(spreads: Array, times: Array) -> Array:
    low, high = np.zeros(len(spreads)), np.ones(len(spreads))
    discounts = np.exp(-0.03 * times)
    for _ in range(40):
        middle = (low + high) / 2
        survival = np.exp(-np.outer(middle, np.r_[0.0, times]))
        annuity = 91 / 720 * (survival[:, :-1] + survival[:, 1:]) @ discounts
        exceeds = 0.6 * (survival[:, :-1] - survival[:, 1:]) @ discounts > spreads * annuity
        low, high = np.where(exceeds, low, middle), np.where(exceeds, middle, high)
    return (low + high) / 2


THRESHOLDS = draw_uniform(1, 125, -2.3, -1.3)
TWINS = {
    "copula_default": Twin((THRESHOLDS, draw_uniform(2, 125, 0.4, 0.8)),
                           simulate_tranche, simulate_tranche_numpy, (1, 8000 * 126)),
    "copula_recursion": Twin((THRESHOLDS, -3.96 + 0.08 * np.arange(100)),
                             compute_distribution, compute_distribution_numpy),
    "cds_legs": Twin((draw_uniform(1, 500, 0.002, 0.05), 0.25 * np.arange(1, 21)),
                     imply_hazards, imply_hazards_numpy),
}
