"""NumPy and Numba twins of the held-out risk kernels."""

import math

import numpy as np

from support import Array, Kernel, compile_numba, compute_cdf, compute_cdf_array, draw_rows

SEASONALITY = np.array([0.94, 0.76, 0.74, 0.95, 0.98, 0.92, 0.98, 1.10, 1.18, 1.22, 1.23, 0.98])
MARKET_RATES = np.array([0.03, 0.04, 0.05, 0.06, 0.07])


def value_pools_numpy(columns: Array) -> Array:
    original, coupon, initial_age = columns
    market_rate = MARKET_RATES[:, None]
    refinancing = 0.28 + 0.14 * np.arctan(120 * (coupon - market_rate - 0.01))
    balance = np.tile(original, (5, 1))
    discount, value = np.ones_like(balance), np.zeros_like(balance)
    for age in range(1, 361):
        is_active = age > initial_age.astype(int)
        interest = balance * (coupon / 12)
        payment = interest / (1 - (1 + coupon / 12) ** (age - 361))
        scheduled = balance - (payment - interest)
        annual = (refinancing * (min(1, age / 30) * SEASONALITY[age % 12])
                  * (0.3 + 0.7 * balance / original))
        prepaid = scheduled * (1 - (1 - annual) ** (1 / 12))
        discount = np.where(is_active, discount / (1 + market_rate / 12), discount)
        value += is_active * discount * (payment + prepaid)
        balance = np.where(is_active, scheduled - prepaid, balance)
    return value.sum(axis=1)


@compile_numba
def value_pools_numba(columns: Array) -> Array:
    values = np.zeros(5)
    for index, market_rate in enumerate(MARKET_RATES):
        for original, coupon, initial_age in columns.T:
            balance, discount = original, 1.0
            for age in range(int(initial_age) + 1, 361):
                interest = balance * coupon / 12
                payment = interest / (1 - (1 + coupon / 12) ** (age - 361))
                scheduled = balance - (payment - interest)
                annual = ((0.28 + 0.14 * math.atan(120 * (coupon - market_rate - 0.01)))
                          * min(1, age / 30) * SEASONALITY[age % 12]
                          * (0.3 + 0.7 * balance / original))
                prepaid = scheduled * (1 - (1 - annual) ** (1 / 12))
                discount /= 1 + market_rate / 12
                values[index] += discount * (payment + prepaid)
                balance = scheduled - prepaid
    return values


def aggregate_exposure(buckets: Array, values: Array) -> Array:
    short, medium, long = buckets[:, :, 0], buckets[:, :, 1], buckets[:, :, 2]
    add_on = 0.005 * np.sqrt(short ** 2 + medium ** 2 + long ** 2 + 1.4 * short * medium
                             + 1.4 * medium * long + 0.6 * short * long).sum(axis=1)
    multiplier = np.minimum(1, 0.05 + 0.95 * np.exp(values / (1.9 * add_on)))
    return 1.4 * (np.maximum(values, 0) + multiplier * add_on).sum()


aggregate_exposure_numba = compile_numba(aggregate_exposure)


def compute_saccr_numpy(columns: Array) -> Array:
    """As in the Numba twin, counterparties and currencies are integer codes, not strings."""
    counterparty, currency = columns[:2].astype(int)
    notional, start, tenor, value, kind, moneyness = columns[2:]
    end = start + tenor
    effective = (notional * (np.exp(-0.05 * start) - np.exp(-0.05 * end)) / 0.05
                 * np.sqrt(np.minimum(end, 1)))
    options = np.flatnonzero(kind < 0.25)
    effective[options] *= compute_cdf_array(
        (np.log(moneyness[options]) + 0.125 * start[options]) / (0.5 * np.sqrt(start[options])))
    keys = 15 * counterparty + 3 * currency + (end >= 1) + (end > 5)
    return aggregate_exposure(np.bincount(keys, effective, 7500).reshape(500, 5, 3),
                              np.bincount(counterparty, value, 500))


@compile_numba
def compute_saccr_numba(columns: Array) -> Array:
    buckets, values = np.zeros((500, 5, 3)), np.zeros(500)
    for counterparty, currency, notional, start, tenor, value, kind, moneyness in columns.T:
        end = start + tenor
        effective = (notional * (math.exp(-0.05 * start) - math.exp(-0.05 * end)) / 0.05
                     * math.sqrt(min(end, 1.0)))
        if kind < 0.25:
            effective *= compute_cdf(
                (math.log(moneyness) + 0.125 * start) / (0.5 * math.sqrt(start)))
        buckets[int(counterparty), int(currency), int(end >= 1) + int(end > 5)] += effective
        values[int(counterparty)] += value
    return aggregate_exposure_numba(buckets, values)


def update_filter(state: Array, x: Array, y: Array) -> Array:
    beta, alpha, p11, p12, p22, likelihood = state
    p11, p22 = p11 + 1e-5, p22 + 1e-5
    innovation = y - beta * x - alpha
    h1, h2 = p11 * x + p12, p12 * x + p22
    s = h1 * x + h2 + 1e-3
    k1, k2 = h1 / s, h2 / s
    return (beta + k1 * innovation, alpha + k2 * innovation, p11 - k1 * h1, p12 - k1 * h2,
            p22 - k2 * h2, likelihood - 0.5 * (np.log(s) + innovation ** 2 / s))


update_filter_numba = compile_numba(update_filter)
INITIAL_FILTER = (1.0, 0.0, 1.0, 0.0, 1.0, 0.0)


def filter_pairs_numpy(columns: Array) -> Array:
    first, second = np.triu_indices(columns.shape[1], 1)
    state: Array = INITIAL_FILTER
    for prices in columns:
        state = update_filter(state, prices[first], prices[second])
    return state[0][state[5].argmax()], state[5].max(), state[5].sum()


@compile_numba
def filter_pairs_numba(columns: Array) -> Array:
    best_beta, best_likelihood, total = 0.0, -math.inf, 0.0
    for i in range(columns.shape[1]):
        for j in range(i + 1, columns.shape[1]):
            state = INITIAL_FILTER
            for day in range(len(columns)):
                state = update_filter_numba(state, columns[day, i], columns[day, j])
            total += state[5]
            if state[5] > best_likelihood:
                best_beta, best_likelihood = state[0], state[5]
    return best_beta, best_likelihood, total


def compute_panjer_numpy(columns: Array) -> Array:
    grid = np.arange(2500.0)
    results = []
    for frequency, mu, sigma in columns.T:
        severity = np.diff(compute_cdf_array((np.log(grid + 0.5) - mu) / sigma), prepend=0)
        weights = grid * severity
        density = np.zeros(2500)
        density[0] = math.exp(frequency * (severity[0] - 1))
        for n in range(1, 2500):
            density[n] = frequency / n * np.dot(weights[1:n + 1], density[n - 1::-1])
        results.append((1 - density[:500].sum(), density @ grid))
    return results


@compile_numba
def compute_panjer_numba(columns: Array) -> Array:
    results = np.empty((columns.shape[1], 2))
    for index, (frequency, mu, sigma) in enumerate(columns.T):
        severity, density, previous = np.empty(2500), np.zeros(2500), 0.0
        for k in range(2500):
            cumulative = compute_cdf((math.log(k + 0.5) - mu) / sigma)
            severity[k], previous = cumulative - previous, cumulative
        density[0] = math.exp(frequency * (severity[0] - 1))
        for n in range(1, 2500):
            total = 0.0
            for k in range(1, n + 1):
                total += k * severity[k] * density[n - k]
            density[n] = frequency / n * total
        results[index] = 1 - density[:500].sum(), (density * np.arange(2500)).sum()
    return results


EXPOSURES = np.array([50.0, 120.0, 260.0, 310.0, 170.0, 70.0, 20.0])
THRESHOLDS = 1.1 * (np.arange(7)[:, None] + np.arange(7) - 6) - 0.9


def compute_migration_numpy(columns: Array) -> Array:
    exposures, losses = np.tile(EXPOSURES, (columns.shape[1], 1)), np.zeros(columns.shape[1])
    for year, factors in enumerate(columns, 1):
        cumulative = compute_cdf_array(
            (THRESHOLDS - math.sqrt(0.15) * factors[:, None, None]) / math.sqrt(0.85))
        migrated = np.einsum("si,sij->sj", exposures, np.diff(cumulative, prepend=0, append=1))
        losses += 0.45 * migrated[:, 0] / 1.04 ** year
        exposures = migrated[:, :0:-1]
    return losses.mean(), np.quantile(losses, 0.99)


@compile_numba
def compute_migration_numba(columns: Array) -> Array:
    losses = np.zeros(columns.shape[1])
    for scenario in range(len(losses)):
        exposures = EXPOSURES.copy()
        for year in range(len(columns)):
            migrated = np.zeros(8)
            shift = math.sqrt(0.15) * columns[year, scenario]
            for rating in range(7):
                previous = 0.0
                for to in range(7):
                    cumulative = compute_cdf((THRESHOLDS[rating, to] - shift) / math.sqrt(0.85))
                    migrated[7 - to] += exposures[rating] * (cumulative - previous)
                    previous = cumulative
                migrated[0] += exposures[rating] * (1 - previous)
            losses[scenario] += 0.45 * migrated[7] / 1.04 ** (year + 1)
            exposures = migrated[:7]
    return losses.mean(), np.quantile(losses, 0.99)


KERNELS = {
    "mortgage_prepayment": Kernel(draw_rows(250, (1e6, 5e7), (0.03, 0.075), (0, 120)),
                                  value_pools_numpy, value_pools_numba),
    "saccr_exposure": Kernel(
        draw_rows(60000, (0, 500), (0, 5), (-1e7, 1e7), (0.05, 2), (0.25, 12), (-1e5, 1e5), (0, 1),
                  (0.7, 1.4)), compute_saccr_numpy, compute_saccr_numba),
    "kalman_hedge_ratio": Kernel(4 + draw_rows(40, *[(-0.02, 0.02)] * 1000).cumsum(axis=1),
                                 filter_pairs_numpy, filter_pairs_numba),
    "panjer_recursion": Kernel(draw_rows(4, (10, 30), (1.5, 2.5), (0.8, 1.3)),
                               compute_panjer_numpy, compute_panjer_numba),
    "rating_migration": Kernel(draw_rows(1000, *[(-2.5, 2.5)] * 10),
                               compute_migration_numpy, compute_migration_numba),
}
