"""The inputs, and the NumPy and Numba twins, of the third set of held-out kernels."""

import math
from typing import Any

import numpy as np
from scipy import sparse  # type: ignore

from support import Array, Kernel, compile_numba, draw_rows

INSTRUMENT_COUNT = 50
EXPIRY_INDEX = 20
ACCRUAL = 0.25
STRIKE = 0.04
PATH_COUNT = 4000
REGIME_MEANS = np.array([0.0006, 0.0, -0.0015])
REGIME_VOLATILITIES = np.array([0.006, 0.012, 0.025])
REGIME_CHANGES = np.array([[-1.0, 0.6, 0.1], [0.8, -1.0, 0.9], [0.2, 0.4, -1.0]])
TRANSITIONS = np.eye(3) + (0.32 - 0.01 * np.arange(32))[:, None, None] * REGIME_CHANGES
SQRT_TWO_PI = math.sqrt(2 * math.pi)
BANK_COUNT = 300
MONTH_COUNT = 120
SECTOR_COUNT = 11
STOCK_COUNT = 500
BANDWIDTHS = 0.2 + 0.1 * np.arange(10)
FACTOR_VOLATILITIES = 0.08 + 0.02 * np.arange(8)
QUARTER_COUNT = 32
TRANCHE_BALANCES = np.array([65.0, 15.0, 10.0, 10.0])
TRANCHE_COUPONS = np.array([0.05, 0.07, 0.1, 0.0])
FEE, INTEREST, CURE, PRINCIPAL, RESIDUAL = range(5)
# A rule is (kind, tranche index, parameter).
INTEREST_RULES = ((FEE, 0, 0.001), (INTEREST, 0, 0.0), (CURE, 0, 1.45), (INTEREST, 1, 0.0),
                  (INTEREST, 2, 0.0), (RESIDUAL, 3, 0.0))
PRINCIPAL_RULES = ((PRINCIPAL, 0, 0.0), (PRINCIPAL, 1, 0.0), (PRINCIPAL, 2, 0.0),
                   (RESIDUAL, 3, 0.0))


def match_lots_numpy(columns: Array) -> Array:
    """Uses the fact that the n-th unit bought is matched with the n-th unit sold."""
    days, instruments, quantities, prices = columns
    keys = (2 * instruments + (quantities < 0)).astype(np.uint8)
    groups = np.split(np.argsort(keys, kind="stable"), np.cumsum(np.bincount(keys))[:-1])
    profits = np.zeros(2)
    for buys, sales in zip(groups[::2], groups[1::2]):
        bought, sold = np.cumsum(quantities[buys]), np.cumsum(-quantities[sales])
        ends = np.sort(np.concatenate((bought, sold)))
        ends = ends[ends <= min(bought[-1], sold[-1])]
        buy, sale = buys[np.searchsorted(bought, ends)], sales[np.searchsorted(sold, ends)]
        profits += np.bincount(np.abs(days[sale] - days[buy]) > 30,
                               np.diff(ends, prepend=0) * (prices[sale] - prices[buy]), 2)
    return profits


@compile_numba
def match_lots_numba(columns: Array) -> Array:
    days, instruments, prices = columns[0], columns[1], columns[3]
    remaining = columns[2].copy()
    successors = np.full(len(days), -1)
    heads, tails = np.full(INSTRUMENT_COUNT, -1), np.full(INSTRUMENT_COUNT, -1)
    profits = np.zeros(2)
    for trade in range(len(days)):
        instrument = int(instruments[trade])
        oldest = heads[instrument]
        while oldest >= 0 and remaining[trade] * remaining[oldest] < 0:
            closes_lot = abs(remaining[trade]) >= abs(remaining[oldest])
            matched = remaining[oldest] if closes_lot else -remaining[trade]
            profits[int(days[trade] - days[oldest] > 30)] += matched * (
                prices[trade] - prices[oldest])
            remaining[trade] += matched
            remaining[oldest] -= matched
            if closes_lot:
                oldest = successors[oldest]
        if remaining[trade] != 0:
            if oldest < 0:
                oldest = trade
            else:
                successors[tails[instrument]] = trade
            tails[instrument] = trade
        heads[instrument] = oldest
    return profits


def solve_risk_parity(columns: Array) -> Array:
    """Serves as both twins: coordinate descent is sequential, and its inner product is BLAS."""
    asset_count = columns.shape[1]
    volatilities = np.empty(len(FACTOR_VOLATILITIES))
    for level, factor_volatility in enumerate(FACTOR_VOLATILITIES):
        loadings = factor_volatility * columns[:2]
        covariance = loadings.T @ loadings
        for i in range(asset_count):
            covariance[i, i] += columns[2, i] ** 2
        weights = np.full(asset_count, 1 / asset_count)
        largest_change = 1.0
        while largest_change >= 1e-8:
            largest_change = 0.0
            for i in range(asset_count):
                own_variance = covariance[i, i]
                cross_term = np.dot(covariance[i], weights) - own_variance * weights[i]
                weight = (math.sqrt(cross_term ** 2 + 4 * own_variance / asset_count)
                          - cross_term) / (2 * own_variance)
                largest_change = max(largest_change, abs(weight - weights[i]))
                weights[i] = weight
        volatilities[level] = 1 / weights.sum()
    return volatilities


def price_swaption_numpy(columns: Array, rng: Any) -> Array:
    shocks = math.sqrt(ACCRUAL) * rng.standard_normal((PATH_COUNT, EXPIRY_INDEX)).T.copy()
    forwards = np.repeat(columns[0][:, None], PATH_COUNT, axis=1)
    for step, shock in enumerate(shocks):
        drift_sum = np.zeros(PATH_COUNT)
        for forward, volatility in zip(forwards[step + 1:], columns[1]):
            drift_sum += ACCRUAL * volatility * forward / (1 + ACCRUAL * forward)
            forward *= np.exp(volatility * (ACCRUAL * (drift_sum - 0.5 * volatility) + shock))
    discounts = 1 / np.cumprod(1 + ACCRUAL * forwards, axis=0)[EXPIRY_INDEX:]
    swap_values = ACCRUAL * (discounts * (forwards[EXPIRY_INDEX:] - STRIKE)).sum(axis=0)
    return np.maximum(swap_values, 0).mean()


@compile_numba
def price_swaption_numba(columns: Array, rng: Any) -> float:
    forwards = np.empty(columns.shape[1])
    total = 0.0
    for _ in range(PATH_COUNT):
        forwards[:] = columns[0]
        for step in range(EXPIRY_INDEX):
            shock = math.sqrt(ACCRUAL) * rng.standard_normal()
            drift_sum = 0.0
            for i in range(step + 1, len(forwards)):
                volatility = columns[1, i - step - 1]
                drift_sum += ACCRUAL * volatility * forwards[i] / (1 + ACCRUAL * forwards[i])
                forwards[i] *= math.exp(
                    volatility * (ACCRUAL * (drift_sum - 0.5 * volatility) + shock))
        discount, swap_value = 1.0, 0.0
        for i, forward in enumerate(forwards):
            discount /= 1 + ACCRUAL * forward
            if i >= EXPIRY_INDEX:
                swap_value += discount * ACCRUAL * (forward - STRIKE)
        total += max(swap_value, 0.0)
    return total / PATH_COUNT


def compute_regime_densities(returns: Array) -> Array:
    scores = (returns.reshape(-1, 1) - REGIME_MEANS) / REGIME_VOLATILITIES
    return np.exp(-0.5 * scores ** 2) / (REGIME_VOLATILITIES * SQRT_TWO_PI)


compute_regime_densities_numba = compile_numba(compute_regime_densities)


def filter_regimes_numpy(columns: Array) -> Array:
    probabilities = np.tile([0.5, 0.3, 0.2], (len(TRANSITIONS), 1))
    likelihoods = np.empty((columns.shape[1], len(TRANSITIONS)))
    for day, densities in enumerate(compute_regime_densities(columns[0])):
        predicted = np.einsum("cij,cj->ci", TRANSITIONS, probabilities)
        likelihoods[day] = predicted @ densities
        probabilities = predicted * densities / likelihoods[day][:, None]
    return np.log(likelihoods).sum(axis=0)


@compile_numba
def filter_regimes_numba(columns: Array) -> Array:
    totals, joint = np.zeros(len(TRANSITIONS)), np.empty(3)
    densities = compute_regime_densities_numba(columns[0])
    for candidate, transitions in enumerate(TRANSITIONS):
        probabilities = np.array([0.5, 0.3, 0.2])
        for day in range(len(densities)):
            likelihood = 0.0
            for i in range(3):
                predicted = 0.0
                for j in range(3):
                    predicted += transitions[i, j] * probabilities[j]
                joint[i] = predicted * densities[day, i]
                likelihood += joint[i]
            for i in range(3):
                probabilities[i] = joint[i] / likelihood
            totals[candidate] += math.log(likelihood)
    return totals


def clear_debts_numpy(columns: Array) -> Array:
    debtors, creditors = columns[:2].astype(np.int32)
    claims = sparse.csr_array((columns[2], (creditors, debtors)), (BANK_COUNT, BANK_COUNT))
    debts = np.bincount(debtors, columns[2])
    unpaid_debts = []
    for loss in 0.1 * np.arange(10):
        recoveries, distance = np.ones(BANK_COUNT), 1.0
        while distance >= 1e-8:
            updated = np.minimum(1, 0.3 * (1 - loss) + claims @ recoveries / debts)
            recoveries, distance = updated, np.abs(updated - recoveries).max()
        unpaid_debts.append(debts @ (1 - recoveries))
    return unpaid_debts


@compile_numba
def clear_debts_numba(columns: Array) -> Array:
    debtors, creditors = columns[0].astype(np.uint32), columns[1].astype(np.uint32)
    amounts = columns[2]
    debts = np.bincount(debtors, amounts)
    unpaid_debts = np.empty(10)
    for level in range(10):
        recoveries, distance = np.ones(BANK_COUNT), 1.0
        while distance >= 1e-8:
            assets = 0.3 * (1 - 0.1 * level) * debts
            for loan in range(len(amounts)):
                assets[creditors[loan]] += amounts[loan] * recoveries[debtors[loan]]
            distance = 0.0
            for bank in range(BANK_COUNT):
                updated = min(1.0, assets[bank] / debts[bank])
                distance = max(distance, abs(updated - recoveries[bank]))
                recoveries[bank] = updated
        unpaid_debts[level] = debts @ (1 - recoveries)
    return unpaid_debts


def compute_brinson_effects(sums: Array) -> Array:
    """`sums` has the fund's and index's values, and then their profits, by month and sector."""
    fund_returns, index_returns = sums[2] / sums[0], sums[3] / sums[1]
    index_weights = sums[1] / sums[1].sum(axis=1).reshape(-1, 1)
    active_weights = sums[0] / sums[0].sum(axis=1).reshape(-1, 1) - index_weights
    benchmarks = (index_weights * index_returns).sum(axis=1).reshape(-1, 1)
    return ((active_weights * (index_returns - benchmarks)).sum(),
            (index_weights * (fund_returns - index_returns)).sum(),
            (active_weights * (fund_returns - index_returns)).sum())


compute_brinson_effects_numba = compile_numba(compute_brinson_effects)


def attribute_returns_numpy(columns: Array) -> Array:
    months, sectors, fund_values, index_values, returns = columns
    keys = (months * SECTOR_COUNT + sectors).astype(np.intp)
    sums = np.array([np.bincount(keys, weights) for weights in (
        fund_values, index_values, fund_values * returns, index_values * returns)])
    return compute_brinson_effects(sums.reshape(4, MONTH_COUNT, SECTOR_COUNT))


@compile_numba
def attribute_returns_numba(columns: Array) -> Array:
    sums = np.zeros((4, MONTH_COUNT, SECTOR_COUNT))
    for row in range(columns.shape[1]):
        month, sector = int(columns[0, row]), int(columns[1, row])
        for side in range(2):
            sums[side, month, sector] += columns[2 + side, row]
            sums[2 + side, month, sector] += columns[2 + side, row] * columns[4, row]
    return compute_brinson_effects_numba(sums)


def regress_returns_numpy(columns: Array) -> Array:
    panel = columns.reshape(-1, MONTH_COUNT, STOCK_COUNT)
    regressors = np.ones_like(panel)
    regressors[1:] = (panel[1:] - panel[1:].mean(axis=2, keepdims=True)) / panel[1:].std(
        axis=2, ddof=1, keepdims=True)
    premiums = np.array([np.linalg.lstsq(regressors[:, month].T, panel[0, month], rcond=None)[0]
                         for month in range(MONTH_COUNT)])
    return premiums.mean(axis=0) / premiums.std(axis=0, ddof=1) * math.sqrt(MONTH_COUNT)


@compile_numba
def regress_returns_numba(columns: Array) -> Array:
    panel = columns.reshape(-1, MONTH_COUNT, STOCK_COUNT)
    regressors, premiums = np.ones((len(panel), STOCK_COUNT)), np.empty((len(panel), MONTH_COUNT))
    for month in range(MONTH_COUNT):
        for factor in range(1, len(panel)):
            scores = panel[factor, month]
            scale = scores.std() * math.sqrt(STOCK_COUNT / (STOCK_COUNT - 1))
            regressors[factor] = (scores - scores.mean()) / scale
        premiums[:, month] = np.linalg.lstsq(regressors.T, panel[0, month])[0]
    return np.array([row.mean() / row.std() for row in premiums]) * math.sqrt(MONTH_COUNT - 1)


def score_bandwidths_numpy(columns: Array) -> Array:
    squared_distances = np.subtract.outer(columns[0], columns[0]) ** 2
    terms = np.empty_like(squared_distances)
    scores = []
    for bandwidth in BANDWIDTHS:
        np.exp(np.multiply(squared_distances, -0.5 / bandwidth ** 2, out=terms), out=terms)
        np.fill_diagonal(terms, 0)
        scores.append(
            np.log(terms.sum(axis=1) / (SQRT_TWO_PI * (len(terms) - 1) * bandwidth)).mean())
    return scores


@compile_numba
def score_bandwidths_numba(columns: Array) -> Array:
    profits = columns[0]
    scores = np.zeros(len(BANDWIDTHS))
    for level, bandwidth in enumerate(BANDWIDTHS):
        scale = -0.5 / bandwidth ** 2
        for i in range(len(profits)):
            total = 0.0
            for j in range(len(profits)):
                if j != i:
                    total += math.exp(scale * (profits[i] - profits[j]) ** 2)
            scores[level] += math.log(total / (SQRT_TWO_PI * (len(profits) - 1) * bandwidth))
    return scores / len(profits)


def apply_rules(rules: Any, cash: Array, balances: Array, present_values: Array,
                collateral: Array, discount: float) -> None:
    """Pays `cash`, which is a scalar or has an element per scenario, in the order of `rules`."""
    for kind, tranche, parameter in rules:
        if kind == FEE:
            due = parameter * collateral
        elif kind == INTEREST:
            due = 0.25 * TRANCHE_COUPONS[tranche] * balances[tranche]
        elif kind == CURE:
            due = np.maximum(0.0, balances[tranche] - collateral / parameter)
        else:
            due = balances[tranche] if kind == PRINCIPAL else cash
        paid = np.minimum(cash, due)
        cash = cash - paid
        if kind != FEE:
            present_values[tranche] += discount * paid
        if kind == CURE or kind == PRINCIPAL:
            balances[tranche] -= paid


apply_rules_numba = compile_numba(apply_rules)


def value_tranches_numpy(columns: Array) -> Array:
    default_rates, prepayment_rates, recoveries = columns
    balances = np.repeat(TRANCHE_BALANCES[:, None], len(recoveries), axis=1)
    present_values, collateral = np.zeros_like(balances), 100.0
    for quarter in range(1, QUARTER_COUNT + 1):
        defaulted = collateral * default_rates
        performing = collateral - defaulted
        repaid = performing if quarter == QUARTER_COUNT else performing * prepayment_rates
        for rules, cash in ((INTEREST_RULES, 0.02 * performing),
                            (PRINCIPAL_RULES, repaid + recoveries * defaulted)):
            apply_rules(rules, cash, balances, present_values, performing, 0.99 ** quarter)
        collateral = performing - repaid
    return present_values.mean(axis=1)


@compile_numba
def value_tranches_numba(columns: Array) -> Array:
    present_values = np.zeros(len(TRANCHE_BALANCES))
    for scenario in range(columns.shape[1]):
        balances, collateral, discount = TRANCHE_BALANCES.copy(), 100.0, 0.99
        for quarter in range(1, QUARTER_COUNT + 1):
            defaulted = collateral * columns[0, scenario]
            performing = collateral - defaulted
            repaid = performing if quarter == QUARTER_COUNT else performing * columns[1, scenario]
            apply_rules_numba(INTEREST_RULES, 0.02 * performing, balances, present_values,
                              performing, discount)
            apply_rules_numba(PRINCIPAL_RULES, repaid + columns[2, scenario] * defaulted, balances,
                              present_values, performing, discount)
            collateral, discount = performing - repaid, discount * 0.99
    return present_values / columns.shape[1]


def fit_scorecard(columns: Array) -> Array:
    """Serves as both twins: its products are BLAS, and Numba fuses the rest into one loop."""
    features = columns.copy()
    features[0] = 1.0
    coefficients = np.zeros(len(features))
    for _ in range(60):
        residuals = columns[0] - 1 / (1 + np.exp(-(coefficients @ features)))
        coefficients += 2 * (features @ residuals / len(residuals) - 0.001 * coefficients)
    return coefficients


def draw_blotter(trade_count: int) -> Array:
    rows = draw_keyed_rows(trade_count, (0, 1000), (0, INSTRUMENT_COUNT), (-500, 500), (90, 110))
    rows[:, 2] = np.copysign(np.ceil(np.abs(rows[:, 2])), rows[:, 2])
    return rows


def draw_keyed_rows(row_count: int, *bounds: tuple[float, float]) -> Array:
    """Returns uniform rows whose first two columns are integers, ordered by the first."""
    rows = draw_rows(row_count, *bounds)
    rows[:, :2] = np.floor(rows[:, :2])
    rows[:, 0].sort()
    return rows


def draw_returns(day_count: int, scale: float) -> Array:
    return scale * np.random.default_rng(day_count).standard_t(5, (day_count, 1))


def draw_obligors(obligor_count: int) -> Array:
    rows = draw_rows(obligor_count, (0, 1), *[(-2.0, 2.0)] * 5)
    rows[:, 0] = rows[:, 0] < 1 / (1 + np.exp(3 - rows[:, 1:] @ [0.8, -0.5, 0.3, 0.2, -0.6]))
    return rows


KERNELS = {
    "fifo_lot_matching": Kernel(draw_blotter(100_000), match_lots_numpy, match_lots_numba),
    "risk_parity": Kernel(draw_rows(250, (0.5, 1.5), (-0.5, 0.5), (0.15, 0.4)),
                          solve_risk_parity, compile_numba(solve_risk_parity)),
    "libor_market_model": Kernel(draw_rows(40, (0.035, 0.045), (0.15, 0.25)), price_swaption_numpy,
                                 price_swaption_numba, PATH_COUNT * EXPIRY_INDEX),
    "regime_filter": Kernel(draw_returns(5000, 0.009), filter_regimes_numpy, filter_regimes_numba),
    "interbank_clearing": Kernel(
        draw_keyed_rows(5000, (0, BANK_COUNT), (0, BANK_COUNT), (1, 100)),
        clear_debts_numpy, clear_debts_numba),
    "brinson_attribution": Kernel(
        draw_keyed_rows(60_000, (0, MONTH_COUNT), (0, SECTOR_COUNT), (0, 5), (1, 100), (-0.1, 0.1)),
        attribute_returns_numpy, attribute_returns_numba),
    "fama_macbeth": Kernel(draw_rows(MONTH_COUNT * STOCK_COUNT, (-0.1, 0.12), *[(0.0, 3.0)] * 5),
                           regress_returns_numpy, regress_returns_numba),
    "density_bandwidth": Kernel(draw_returns(500, 1.0), score_bandwidths_numpy,
                                score_bandwidths_numba),
    "clo_waterfall": Kernel(draw_rows(2000, (0, 0.025), (0.01, 0.06), (0.3, 0.7)),
                            value_tranches_numpy, value_tranches_numba),
    "default_scorecard": Kernel(draw_obligors(10_000), fit_scorecard, compile_numba(fit_scorecard)),
}
