"""Recomputes the answer of a job with NumPy, without Alate.

The Scheme program revalues every position. This one nets the quantities per listed contract and
prices puts directly instead of by parity, which makes it fast enough to check every batch job.
"""

from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from skew import Floats
from workload import MONTE_CARLO, Job

Integers = NDArray[np.int64]

HASH_MODULUS = 2**31 - 1
CONTRACT_COUNT = 128
HISTORY_COUNT = 42  # A multiple of the period of the volatilities.
CURRENT_SPOT = 100.0
RATE = 0.03
DIGITAL_PAYOUT = 10
BOND_CASH_FLOWS = ((0.5, 2), (1, 2), (1.5, 2), (2, 102))
RELATIVE_TOLERANCE = 1e-9
CDF_COEFFICIENTS = [1.330274429, -1.821255978, 1.781477937, -0.356563782, 0.319381530, 0]


def hash_integers(seed: int, indexes: Integers) -> Integers:
    linear = (seed * 1000003 + indexes * 48271 + 11) % HASH_MODULUS
    squared = (linear * linear + seed) % HASH_MODULUS
    return (squared * squared + indexes) % HASH_MODULUS


def draw_normals(seed: int, count: int) -> Floats:
    uniforms = (hash_integers(seed, np.arange(2 * count)) + 0.5) / HASH_MODULUS
    return np.asarray(np.sqrt(-2 * np.log(uniforms[::2])) * np.cos(2 * np.pi * uniforms[1::2]))


def compute_normal_cdf(x: Floats) -> Floats:
    density = np.exp(-x * x / 2) / np.sqrt(2 * np.pi)
    tail = density * np.polyval(CDF_COEFFICIENTS, 1 / (1 + 0.2316419 * np.abs(x)))
    return np.where(x < 0, tail, 1 - tail)


def price_contracts(job: Job, market: int, contracts: Integers, spots: Floats,
                    scales: Floats) -> Floats:
    """Returns a matrix with a row per element of `contracts` and a column per one of `spots`."""
    contracts = contracts[:, np.newaxis]
    signs = 1 - 2 * (contracts % 2)
    strikes = 85.0 + 2 * (contracts // 8)
    expiries = (1 + contracts // 2 % 4) / 4
    moneyness = np.log(spots) - np.log(strikes)
    skews = job.skew.compute_factors(moneyness)
    if job.shape.instruments == "snapshots":
        skews = skews * scales ** (1 - expiries)  # The snapshot's volatility curve.
    volatilities = (0.15 + (contracts + market) % 21 / 100) * skews * scales
    deviations = volatilities * np.sqrt(expiries)
    d1 = (moneyness + (RATE + volatilities**2 / 2) * expiries) / deviations
    asset_leg = spots * compute_normal_cdf(signs * d1)
    digitals = np.exp(-RATE * expiries) * compute_normal_cdf(signs * (d1 - deviations))
    prices = signs * (asset_leg - strikes * digitals)
    if job.shape.instruments != "options":
        bonds = sum(amount * np.exp(-RATE * scales * time) for time, amount in BOND_CASH_FLOWS)
        prices = np.where(contracts % 8 == 6, DIGITAL_PAYOUT * digitals, prices)
        prices = np.where(contracts % 8 == 7, bonds, prices)
    return np.asarray(prices)


def compute_pnl(job: Job) -> Floats:
    pnl = np.zeros(job.job_class.scenario_count)
    books: dict[int, Floats] = defaultdict(lambda: np.zeros(CONTRACT_COUNT))
    for shard, start, end in job.slices:
        bits = hash_integers(shard + 500000, np.arange(start, end))
        quantities = bits // CONTRACT_COUNT % 200 - 79.5
        market = shard if job.job_class == MONTE_CARLO else shard % HISTORY_COUNT
        books[market] += np.bincount(bits % CONTRACT_COUNT, quantities, CONTRACT_COUNT)
    for market, net_quantities in books.items():
        seed = market + job.seed if job.job_class == MONTE_CARLO else market
        # Two leading zeros make column 0 the current market.
        normals = np.concatenate((np.zeros(2), draw_normals(seed, 2 * len(pnl))))
        spots = CURRENT_SPOT * np.exp(0.02 * normals[::2])
        contracts = np.flatnonzero(net_quantities)
        prices = price_contracts(job, market, contracts, spots, np.exp(0.05 * normals[1::2]))
        values = np.einsum("c,cs->s", net_quantities[contracts], prices)
        pnl += values[1:] - values[0]
    return pnl * job.fx_rate


def check_answer(job: Job) -> bool:
    """Returns whether `job.answer` is the VaR and the checksum of the job's P&L vector."""
    if job.answer is None:
        return False
    pnl = compute_pnl(job)
    weighted_pnl = pnl * (1 + np.arange(len(pnl)) % 7)
    value_at_risk, checksum = job.answer
    return bool(
        abs(value_at_risk + np.quantile(pnl, 0.01)) <= RELATIVE_TOLERANCE * np.abs(pnl).max()
        and abs(checksum - weighted_pnl.sum()) <= RELATIVE_TOLERANCE * np.abs(weighted_pnl).sum()
    )
