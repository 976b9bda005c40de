"""The inputs, and the NumPy and Numba twins, of the fourth set of held-out kernels."""

import math
from typing import Any

import numpy as np

from support import Array, Kernel, compile_numba, draw_rows

RATE = 0.03
MONTH = 1 / 12
CLIQUET_PATH_COUNT = 4000
INSURANCE_PATH_COUNT = 5000
INSURANCE_MONTH_COUNT = 60
INSURANCE_DRIFT = (0.06 - 0.5 * 0.25**2) * MONTH
INSURANCE_DEVIATION = 0.25 * math.sqrt(MONTH)
NOTE_PATH_COUNT = 500
NOTE_DECAY = math.exp(-0.3 / 252)
NOTE_DEVIATION = 0.012 * math.sqrt((1 - NOTE_DECAY**2) / 0.6)
TREE_STEP_COUNT = 300
TREE_STEP = 5 / TREE_STEP_COUNT
LATTICE_YEARS = MONTH * np.arange(1, 361)
ZERO_PRICES = np.exp(-LATTICE_YEARS * (0.045 - 0.015 * np.exp(-LATTICE_YEARS / 4)))
GRID_SIZE = 101
GRID_SPACING = 0.025
GRID_STEP_COUNT = 50
TENORS = np.array([0.25, 0.5, 1, 2, 3, 4, 5, 7, 10, 15, 20, 30])
ITERATION_COUNT = 6
PILLARS = np.array([0, 0.02, 0.08, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 4, 5])
SPOTS = np.array([1.09, 1.27, 0.0068, 1.13, 0.74, 0.66])
SHORT_RATES = np.array([0.025, 0.042, 0.004, 0.01, 0.033, 0.039])
TWISTS = np.array([0, -0.002, -0.001, 0.001, 0.002])
USD_LOG_DISCOUNTS = -PILLARS * (0.04 + 0.003 * np.sqrt(PILLARS))
# Indexed by twist, currency and pillar.
FOREIGN_LOG_DISCOUNTS = -PILLARS * (SHORT_RATES[:, None] + 0.003 * np.sqrt(PILLARS)
                                    + TWISTS[:, None, None] * (PILLARS - 2))
SEGMENT_COUNT = 12
DEFAULT_PROBABILITIES = np.array([0.0005, 0.001, 0.003, 0.008, 0.02, 0.045, 0.09, 0.2])
# A scenario is (weight, default multiplier, collateral haircut).
SCENARIOS = ((0.5, 1.0, 0.2), (0.2, 0.7, 0.1), (0.3, 1.8, 0.4))
DESK_COUNT = 10
TAIL_COUNT = 10
DAYS = np.arange(500)
SPREAD_HISTORY = (0.002 * np.sin(0.37 * DAYS * DAYS)
                  + 0.001 * np.sin((np.arange(20)[:, None] + 1.3) * (DAYS + 1)))


def price_cliquet_numpy(columns: Array, rng: Any) -> Array:
    shocks = rng.standard_normal((CLIQUET_PATH_COUNT, 13 * columns.shape[1])).T
    log_spots, coupons = np.zeros((2, CLIQUET_PATH_COUNT))
    for quarter, smile in enumerate(columns.T):
        slopes = np.append(np.diff(smile), 0.0)
        log_resets = log_spots.copy()
        for shock in shocks[13 * quarter:13 * quarter + 13]:
            positions = np.clip(10 * log_spots + 10, 0, len(smile) - 1)
            indices = positions.astype(np.intp)
            volatilities = smile[indices] + (positions - indices) * slopes[indices]
            log_spots += RATE / 52 + volatilities * (shock * 52**-0.5 - volatilities / 104)
        coupons += np.clip(np.exp(log_spots - log_resets) - 1, -0.03, 0.05)
    payoffs = np.maximum(coupons, 0.02) * math.exp(-0.25 * RATE * columns.shape[1])
    return [payoffs.mean(), payoffs.std(ddof=1) / math.sqrt(CLIQUET_PATH_COUNT)]


@compile_numba
def price_cliquet_numba(columns: Array, rng: Any) -> Array:
    node_count, quarter_count = columns.shape
    payoffs = np.empty(CLIQUET_PATH_COUNT)
    for path in range(CLIQUET_PATH_COUNT):
        log_spot = coupons = 0.0
        for quarter in range(quarter_count):
            log_reset = log_spot
            for _ in range(13):
                position = max(0.0, min(10 * log_spot + 10, node_count - 1.0))
                index = min(int(position), node_count - 2)
                left = columns[index, quarter]
                volatility = left + (position - index) * (columns[index + 1, quarter] - left)
                log_spot += RATE / 52 + volatility * (
                    rng.standard_normal() * 52**-0.5 - volatility * (1 / 104))
            coupons += max(-0.03, min(0.05, math.exp(log_spot - log_reset) - 1))
        payoffs[path] = max(0.02, coupons)
    payoffs *= math.exp(-0.25 * RATE * quarter_count)
    return np.array([payoffs.mean(), payoffs.std() / math.sqrt(CLIQUET_PATH_COUNT - 1)])


def simulate_insurance_numpy(columns: Array, rng: Any) -> Array:
    multipliers, guarantees, caps = columns[:, :, None]
    shocks = rng.standard_normal((INSURANCE_PATH_COUNT, INSURANCE_MONTH_COUNT))
    cash_growth = math.exp(RATE * MONTH)
    excess_growth = np.exp(INSURANCE_DRIFT + INSURANCE_DEVIATION * shocks).T.copy() - cash_growth
    wealth = np.ones((len(caps), INSURANCE_PATH_COUNT))
    for month, excess in enumerate(excess_growth):
        exposures = wealth - guarantees * cash_growth**(month - INSURANCE_MONTH_COUNT)
        exposures *= multipliers
        np.minimum(exposures, caps * wealth, out=exposures)
        np.maximum(exposures, 0, out=exposures)
        exposures *= excess
        wealth *= cash_growth
        wealth += exposures
    return np.column_stack([wealth.mean(1), np.maximum(guarantees - wealth, 0).mean(1)])


@compile_numba
def simulate_insurance_numba(columns: Array, rng: Any) -> Array:
    multipliers, guarantees, caps = columns[0], columns[1], columns[2]
    cash_growth = math.exp(RATE * MONTH)
    discounts = np.exp(-RATE * MONTH * np.arange(INSURANCE_MONTH_COUNT, 0, -1))
    wealth = np.empty(len(caps))
    totals = np.zeros((len(caps), 2))
    for _ in range(INSURANCE_PATH_COUNT):
        wealth[:] = 1.0
        for discount in discounts:
            growth = math.exp(INSURANCE_DRIFT + INSURANCE_DEVIATION * rng.standard_normal())
            for index in range(len(caps)):
                value = wealth[index]
                exposure = max(0.0, min(multipliers[index] * (value - guarantees[index] * discount),
                                        caps[index] * value))
                wealth[index] = value * cash_growth + exposure * (growth - cash_growth)
        for index in range(len(caps)):
            totals[index, 0] += wealth[index]
            totals[index, 1] += max(0.0, guarantees[index] - wealth[index])
    return totals / INSURANCE_PATH_COUNT


def price_notes_numpy(columns: Array, rng: Any) -> Array:
    lower_bounds, upper_bounds, coupons = np.repeat(columns, NOTE_PATH_COUNT, axis=1)
    rates = rng.standard_normal((len(coupons), 8 * 63)).T.copy()
    rates *= NOTE_DEVIATION
    rates += 0.04 * (1 - NOTE_DECAY)
    previous = 0.035
    for daily_rates in rates:
        daily_rates += NOTE_DECAY * previous
        previous = daily_rates
    rates = rates.reshape(8, 63, -1)
    discounts = np.exp((rates.sum(1).cumsum(0) + 0.5 * (0.035 - rates[:, -1])) / -252)
    accrued_days = ((lower_bounds <= rates) & (rates <= upper_bounds)).sum(1)
    values = discounts[-1] + coupons / 252 * (accrued_days * discounts).sum(0)
    return values.reshape(-1, NOTE_PATH_COUNT).mean(1)


@compile_numba
def price_notes_numba(columns: Array, rng: Any) -> Array:
    totals = np.zeros(columns.shape[1])
    for note in range(len(totals)):
        lower_bound, upper_bound, coupon = columns[:, note]
        for _ in range(NOTE_PATH_COUNT):
            rate, integral = 0.035, 0.0
            for _ in range(8):
                accrued_days = 0
                for _ in range(63):
                    next_rate = (NOTE_DECAY * rate + (0.04 * (1 - NOTE_DECAY)
                                                      + NOTE_DEVIATION * rng.standard_normal()))
                    integral += 0.5 / 252 * (rate + next_rate)
                    rate = next_rate
                    accrued_days += int((lower_bound <= rate) & (rate <= upper_bound))
                totals[note] += coupon / 252 * accrued_days * math.exp(-integral)
            totals[note] += math.exp(-integral)
    return totals / NOTE_PATH_COUNT


def price_convertibles_numpy(columns: Array) -> Array:
    initial_parities, volatilities, spreads, coupons, call_prices = columns
    up = np.exp(volatilities * math.sqrt(TREE_STEP))
    probability = (math.exp(0.015 * TREE_STEP) - 1 / up) / (up - 1 / up)
    weights = np.array([1 - probability, probability])
    equity_weights = weights * math.exp(-0.035 * TREE_STEP)
    debt_weights = weights * np.exp(-(0.035 + spreads) * TREE_STEP)
    levels = initial_parities * up**np.arange(-TREE_STEP_COUNT, TREE_STEP_COUNT + 1)[:, None]
    converted = levels[::2] > 100 + 50 * coupons
    equity, debt = levels[::2] * converted, (100 + 50 * coupons) * ~converted
    for step in reversed(range(TREE_STEP_COUNT)):
        parities = levels[TREE_STEP_COUNT - step:TREE_STEP_COUNT + step + 1:2]
        equity = equity_weights[0] * equity[:-1] + equity_weights[1] * equity[1:]
        debt = debt_weights[0] * debt[:-1] + debt_weights[1] * debt[1:]
        if step > 0 and step % 30 == 0:
            debt += 50 * coupons
        held_values = equity + debt
        ended = parities > held_values
        np.copyto(equity, parities, where=ended)
        if step >= 120:
            called = held_values > call_prices
            np.maximum(parities, call_prices, out=equity, where=called)
            ended |= called
        debt[ended] = 0
    return equity + debt


@compile_numba
def price_convertibles_numba(columns: Array) -> Array:
    prices = np.empty(columns.shape[1])
    for bond in range(len(prices)):
        initial_parity, volatility, spread, coupon, call_price = columns[:, bond]
        up = math.exp(volatility * math.sqrt(TREE_STEP))
        up_weight = (math.exp(0.015 * TREE_STEP) - 1 / up) / (up - 1 / up)
        down_weight = 1 - up_weight
        equity_discount = math.exp(-0.035 * TREE_STEP)
        debt_discount = math.exp(-(0.035 + spread) * TREE_STEP)
        parities = initial_parity * up**np.arange(-TREE_STEP_COUNT, TREE_STEP_COUNT + 1, 2)
        equity = np.where(parities > 100 + 50 * coupon, parities, 0.0)
        debt = np.where(parities > 100 + 50 * coupon, 0.0, 100 + 50 * coupon)
        for step in range(TREE_STEP_COUNT - 1, -1, -1):
            payment = 50 * coupon if step > 0 and step % 30 == 0 else 0.0
            call_level = call_price if step >= 120 else math.inf
            for node in range(step + 1):
                parity = parities[node] = up * parities[node]
                held_equity = equity_discount * (up_weight * equity[node + 1]
                                                 + down_weight * equity[node])
                held_debt = payment + debt_discount * (up_weight * debt[node + 1]
                                                       + down_weight * debt[node])
                held_value = held_equity + held_debt
                if held_value > call_level:
                    held_equity, held_debt = max(parity, call_level), 0.0
                elif parity > held_value:
                    held_equity, held_debt = parity, 0.0
                equity[node], debt[node] = held_equity, held_debt
        prices[bond] = equity[0] + debt[0]
    return prices


def calibrate_lattice(zero_prices: Array) -> Array:
    """Returns half of the discount factor by month and node. Uses Newton's method."""
    month_count = len(zero_prices)
    lattice = np.zeros((month_count, month_count))
    levels = MONTH * np.exp(0.1 * math.sqrt(MONTH) * np.arange(-month_count, month_count + 1))
    state_prices = np.zeros(month_count + 1)
    state_prices[0] = 1.0
    rate = 0.03
    for month in range(month_count):
        spreads = levels[month_count - month:month_count + month + 1:2]
        while True:
            discounts = 1 / (1 + rate * spreads)
            values = state_prices[:month + 1] * discounts
            error = values.sum() - zero_prices[month]
            if abs(error) < 1e-14:
                break
            rate += error / np.dot(values, discounts * spreads)
        lattice[month, :month + 1] = 0.5 * discounts
        state_prices[:month + 1] = 0.5 * values
        state_prices[1:month + 2] += 0.5 * values
    return lattice


calibrate_lattice_numba = compile_numba(calibrate_lattice)


def price_callables_numpy(columns: Array) -> Array:
    lattice = calibrate_lattice(ZERO_PRICES)
    order = np.argsort(-columns[1])
    coupons, maturities, first_calls = columns[:, order]
    prices = np.empty((len(lattice) + 1, 0))
    for month in range(len(lattice), 0, -1):
        if month % 6 == 0:
            count = np.count_nonzero(12 * maturities >= month)
            prices = np.hstack([prices, np.full((month + 1, count - prices.shape[1]), 100.0)])
            np.minimum(prices, np.where(month >= 12 * first_calls[:count], 100, np.inf), out=prices)
            prices += 50 * coupons[:count]
        prices = prices[:-1] + prices[1:]
        prices *= lattice[month - 1, :month, None]
    return prices[0, np.argsort(order)]


@compile_numba
def price_callables_numba(columns: Array) -> Array:
    lattice = calibrate_lattice_numba(ZERO_PRICES)
    results = np.empty(columns.shape[1])
    for bond in range(len(results)):
        coupon, maturity, first_call = columns[:, bond]
        prices = np.full(int(12 * maturity) + 1, 100.0)
        for month in range(len(prices) - 1, 0, -1):
            if month % 6 == 0:
                call_level = 100.0 if month >= 12 * first_call else math.inf
                for node in range(month + 1):
                    prices[node] = min(prices[node], call_level) + 50 * coupon
            discounts = lattice[month - 1]
            for node in range(month):
                prices[node] = (prices[node] + prices[node + 1]) * discounts[node]
        results[bond] = prices[0]
    return results


@compile_numba
def compute_stencil(volatility: float) -> tuple[float, float, float]:
    diffusion = 0.5 * volatility**2 / (GRID_STEP_COUNT * GRID_SPACING**2)
    convection = (RATE - 0.5 * volatility**2) / (GRID_STEP_COUNT * 2 * GRID_SPACING)
    return (diffusion - convection, -2 * diffusion - 0.5 * RATE / GRID_STEP_COUNT,
            diffusion + convection)


@compile_numba
def compute_put_payoffs(strike: float) -> Array:
    payoffs = np.maximum(strike - np.exp(GRID_SPACING * (np.arange(GRID_SIZE) - GRID_SIZE // 2)), 0)
    return np.maximum(payoffs.reshape(-1, 1), payoffs)


def price_puts_numpy(columns: Array) -> Array:
    """Multiplies by the inverse of each tridiagonal matrix, which solves all lines at once."""
    prices = []
    size = GRID_SIZE - 2
    for x_volatility, y_volatility, correlation, strike in columns.T:
        x_stencil, y_stencil = compute_stencil(x_volatility), compute_stencil(y_volatility)
        x_inverse, y_inverse = (
            np.linalg.inv((1 - 0.5 * diagonal) * np.eye(size) - 0.5 * lower * np.eye(size, k=-1)
                          - 0.5 * upper * np.eye(size, k=1))
            for lower, diagonal, upper in (x_stencil, y_stencil))
        cross = correlation * x_volatility * y_volatility / (4 * GRID_STEP_COUNT * GRID_SPACING**2)
        grid = compute_put_payoffs(strike)
        for _ in range(GRID_STEP_COUNT):
            differences = grid[2:] - grid[:-2]
            change = ((x_stencil[1] + y_stencil[1]) * grid[1:-1, 1:-1]
                      + x_stencil[0] * grid[:-2, 1:-1] + x_stencil[2] * grid[2:, 1:-1]
                      + y_stencil[0] * grid[1:-1, :-2] + y_stencil[2] * grid[1:-1, 2:]
                      + cross * (differences[:, 2:] - differences[:, :-2]))
            grid[1:-1, 1:-1] += x_inverse @ change @ y_inverse.T
        prices.append(grid[GRID_SIZE // 2, GRID_SIZE // 2])
    return prices


@compile_numba
def solve_columns(change: Array, lower: float, diagonal: float, upper: float) -> None:
    """Runs the Thomas algorithm in place on all columns of `change` at once."""
    pivots = np.zeros(GRID_SIZE)
    for i in range(1, GRID_SIZE - 1):
        pivot = pivots[i] = 1 / (1 - 0.5 * diagonal - 0.25 * lower * upper * pivots[i - 1])
        row, previous_row = change[i], change[i - 1]
        for j in range(GRID_SIZE):
            row[j] = pivot * (row[j] + 0.5 * lower * previous_row[j])
    for i in range(GRID_SIZE - 2, 0, -1):
        row, next_row, factor = change[i], change[i + 1], 0.5 * upper * pivots[i]
        for j in range(GRID_SIZE):
            row[j] += factor * next_row[j]


@compile_numba
def price_puts_numba(columns: Array) -> Array:
    prices = np.empty(columns.shape[1])
    change, transposed = np.zeros((GRID_SIZE, GRID_SIZE)), np.zeros((GRID_SIZE, GRID_SIZE))
    for option in range(len(prices)):
        x_volatility, y_volatility, correlation, strike = columns[:, option]
        x_lower, x_diagonal, x_upper = compute_stencil(x_volatility)
        y_lower, y_diagonal, y_upper = compute_stencil(y_volatility)
        cross = correlation * x_volatility * y_volatility / (4 * GRID_STEP_COUNT * GRID_SPACING**2)
        grid = compute_put_payoffs(strike)
        for _ in range(GRID_STEP_COUNT):
            for i in range(1, GRID_SIZE - 1):
                for j in range(1, GRID_SIZE - 1):
                    change[i, j] = ((x_diagonal + y_diagonal) * grid[i, j]
                                    + x_lower * grid[i - 1, j] + x_upper * grid[i + 1, j]
                                    + y_lower * grid[i, j - 1] + y_upper * grid[i, j + 1]
                                    + cross * (grid[i + 1, j + 1] + grid[i - 1, j - 1]
                                               - grid[i + 1, j - 1] - grid[i - 1, j + 1]))
            solve_columns(change, x_lower, x_diagonal, x_upper)
            for i in range(GRID_SIZE):
                for j in range(GRID_SIZE):
                    transposed[i, j] = change[j, i]
            solve_columns(transposed, y_lower, y_diagonal, y_upper)
            for i in range(GRID_SIZE):
                for j in range(GRID_SIZE):
                    grid[i, j] += transposed[j, i]
        prices[option] = grid[GRID_SIZE // 2, GRID_SIZE // 2]
    return prices


def evaluate_curve(parameters: Array, tenor: Array) -> tuple[Array, Array, Array, Array]:
    """Returns the Nelson-Siegel yield, and its derivatives in slope, curvature and scale."""
    level, slope, curvature, scale = parameters[0], parameters[1], parameters[2], parameters[3]
    x = tenor / scale
    decay = np.exp(-x)
    slope_loading = (1 - decay) / x
    curvature_loading = slope_loading - decay
    return (level + slope * slope_loading + curvature * curvature_loading, slope_loading,
            curvature_loading,
            ((slope + curvature) * curvature_loading - curvature * x * decay) / scale)


evaluate_curve_numba = compile_numba(evaluate_curve)


def fit_curves_numpy(yields: Array) -> Array:
    ones = np.ones_like(yields)
    parameters = np.array([yields[-1], yields[0] - yields[-1], -0.03 * ones[0], 2 * ones[0]])
    for _ in range(ITERATION_COUNT):
        fitted, *derivatives = evaluate_curve(parameters, TENORS[:, None])
        system = np.array([ones, *derivatives, yields - fitted])
        normal = np.einsum("itd,jtd->dij", system[:4], system)
        parameters += np.linalg.solve(normal[:, :, :4], normal[:, :, 4:])[:, :, 0].T
    residuals = yields - evaluate_curve(parameters, TENORS[:, None])[0]
    return [*parameters.mean(1), np.sqrt((residuals**2).mean(0)).mean()]


@compile_numba
def fit_curves_numba(yields: Array) -> Array:
    """Solves the normal equations by elimination, since a LAPACK call costs more at this size."""
    totals, parameters, row, normal = np.zeros(5), np.empty(4), np.ones(5), np.empty((4, 5))
    for day in range(yields.shape[1]):
        parameters[:] = yields[-1, day], yields[0, day] - yields[-1, day], -0.03, 2.0
        for _ in range(ITERATION_COUNT):
            normal[:] = 0.0
            for index, tenor in enumerate(TENORS):
                fitted, row[1], row[2], row[3] = evaluate_curve_numba(parameters, tenor)
                row[4] = yields[index, day] - fitted
                for i in range(4):
                    for j in range(5):
                        normal[i, j] += row[i] * row[j]
            for pivot in range(4):
                for i in range(4):
                    if i != pivot:
                        factor = normal[i, pivot] / normal[pivot, pivot]
                        for j in range(5):
                            normal[i, j] -= factor * normal[pivot, j]
            for i in range(4):
                parameters[i] += normal[i, 4] / normal[i, i]
        squared_error = 0.0
        for index, tenor in enumerate(TENORS):
            squared_error += (yields[index, day] - evaluate_curve_numba(parameters, tenor)[0])**2
        totals[:4] += parameters
        totals[4] += math.sqrt(squared_error / len(TENORS))
    return totals / yields.shape[1]


def value_forwards_numpy(columns: Array) -> Array:
    currencies, maturities, notionals, ratios = columns
    currencies = currencies.astype(np.intp)
    segments = np.searchsorted(PILLARS, maturities, "right") - 1
    weights = (maturities - PILLARS[segments]) / np.diff(PILLARS)[segments]
    amounts = notionals * SPOTS[currencies]

    def compute_discounts(log_discounts: Array, indices: Array) -> Array:
        return np.exp(log_discounts[indices] + weights * np.diff(log_discounts)[indices])

    usd_leg = (amounts * ratios) @ compute_discounts(USD_LOG_DISCOUNTS, segments)
    indices = currencies * len(PILLARS) + segments
    return [amounts @ compute_discounts(curves.ravel(), indices) - usd_leg
            for curves in FOREIGN_LOG_DISCOUNTS]


@compile_numba
def value_forwards_numba(columns: Array) -> Array:
    totals = np.zeros(len(TWISTS))
    for trade in range(columns.shape[1]):
        currency, maturity = int(columns[0, trade]), columns[1, trade]
        index = np.searchsorted(PILLARS, maturity, "right") - 1
        weight = (maturity - PILLARS[index]) / (PILLARS[index + 1] - PILLARS[index])
        amount = columns[2, trade] * SPOTS[currency]
        usd_leg = columns[3, trade] * math.exp((1 - weight) * USD_LOG_DISCOUNTS[index]
                                               + weight * USD_LOG_DISCOUNTS[index + 1])
        for twist in range(len(TWISTS)):
            totals[twist] += amount * (math.exp(
                (1 - weight) * FOREIGN_LOG_DISCOUNTS[twist, currency, index]
                + weight * FOREIGN_LOG_DISCOUNTS[twist, currency, index + 1]) - usd_leg)
    return totals


def compute_coverage_numpy(columns: Array) -> Array:
    """Sorts the loans by horizon, so that each quarter works on a prefix."""
    horizons = np.where(columns[1] - columns[2] >= 2, columns[3], np.minimum(columns[3], 4))
    order = np.argsort(-horizons.astype(np.int16), kind="stable")
    segments, ratings, _, quarters, balances, rates, collateral_ratios = columns[:, order]
    counts = np.searchsorted(-horizons[order], -np.arange(horizons.max()))
    discounts, repayments = 1 / (1 + 0.25 * rates), 1 / quarters
    probabilities = DEFAULT_PROBABILITIES[ratings.astype(np.intp)]
    losses = np.zeros(len(balances))
    for weight, multiplier, haircut in SCENARIOS:
        hazards = 0.25 * multiplier * probabilities
        recoveries = collateral_ratios * (1 - haircut)
        factors, decays = weight * hazards * discounts, (1 - hazards) * discounts
        for quarter, count in enumerate(counts):
            exposures = 1 - quarter * repayments[:count]
            losses[:count] += factors[:count] * np.maximum(exposures - recoveries[:count],
                                                           0.1 * exposures)
            factors[:count] *= decays[:count]
    segments = segments.astype(np.intp)
    return np.bincount(segments, losses * balances) / np.bincount(segments, balances)


@compile_numba
def compute_coverage_numba(columns: Array) -> Array:
    provisions, balances = np.zeros(SEGMENT_COUNT), np.zeros(SEGMENT_COUNT)
    for loan in range(columns.shape[1]):
        segment, rating, quarters = int(columns[0, loan]), int(columns[1, loan]), columns[3, loan]
        horizon = int(quarters if rating - columns[2, loan] >= 2 else min(quarters, 4))
        discount, repayment = 1 / (1 + 0.25 * columns[5, loan]), 1 / quarters
        loss = 0.0
        for weight, multiplier, haircut in SCENARIOS:
            hazard = 0.25 * multiplier * DEFAULT_PROBABILITIES[rating]
            recovery = columns[6, loan] * (1 - haircut)
            factor, exposure = weight * hazard * discount, 1.0
            for _ in range(horizon):
                loss += factor * max(exposure - recovery, 0.1 * exposure)
                factor *= (1 - hazard) * discount
                exposure -= repayment
        provisions[segment] += loss * columns[4, loan]
        balances[segment] += columns[4, loan]
    return provisions / balances


def allocate_shortfall_numpy(columns: Array) -> Array:
    pnls = np.empty((DESK_COUNT, len(DAYS)))
    for desk in range(DESK_COUNT):
        _, sectors, market_values, durations = columns[:, columns[0] == desk]
        growth = SPREAD_HISTORY[sectors.astype(np.intp)]
        growth *= -durations[:, None]
        pnls[desk] = market_values @ np.exp(growth, out=growth) - market_values.sum()
    tail_days = np.argpartition(pnls.sum(0), TAIL_COUNT)[:TAIL_COUNT]
    return -np.column_stack([np.partition(pnls, TAIL_COUNT)[:, :TAIL_COUNT].mean(1),
                             pnls[:, tail_days].mean(1)])


@compile_numba
def allocate_shortfall_numba(columns: Array) -> Array:
    pnls = np.zeros((DESK_COUNT, len(DAYS)))
    for position in range(columns.shape[1]):
        desk, sector, market_value, duration = columns[:, position]
        pnl, shifts = pnls[int(desk)], SPREAD_HISTORY[int(sector)]
        for day in range(len(shifts)):
            pnl[day] += market_value * (math.exp(-duration * shifts[day]) - 1)
    tail_days = np.argsort(pnls.sum(0))[:TAIL_COUNT]
    results = np.empty((DESK_COUNT, 2))
    for desk in range(DESK_COUNT):
        results[desk, 0] = -np.partition(pnls[desk], TAIL_COUNT)[:TAIL_COUNT].mean()
        results[desk, 1] = -pnls[desk][tail_days].mean()
    return results


def floor_columns(rows: Array, *column_indices: int) -> Array:
    rows[:, column_indices] = np.floor(rows[:, column_indices])
    return rows


def draw_surface(quarter_count: int) -> Array:
    log_returns = np.linspace(-1, 1, 21)
    levels, skews = draw_rows(quarter_count, (0.18, 0.24), (-0.15, -0.08)).T[:, :, None]
    return levels + skews * log_returns + 0.1 * log_returns**2


def draw_yields(day_count: int) -> Array:
    rows = draw_rows(day_count, (0.035, 0.05), (-0.025, -0.005), (-0.04, -0.02), (1.6, 2.6),
                     *[(-0.0002, 0.0002)] * len(TENORS))
    return evaluate_curve(rows.T[:, :, None], TENORS)[0] + rows[:, 4:]


KERNELS = {
    "local_volatility_cliquet": Kernel(
        draw_surface(12), price_cliquet_numpy, price_cliquet_numba, CLIQUET_PATH_COUNT * 12 * 13),
    "portfolio_insurance": Kernel(
        draw_rows(8, (4, 8), (0.8, 1), (1, 2)), simulate_insurance_numpy, simulate_insurance_numba,
        INSURANCE_PATH_COUNT * INSURANCE_MONTH_COUNT),
    "range_accrual_note": Kernel(
        draw_rows(4, (0.02, 0.033), (0.04, 0.055), (0.05, 0.08)), price_notes_numpy,
        price_notes_numba, 4 * NOTE_PATH_COUNT * 8 * 63),
    "convertible_bond": Kernel(
        draw_rows(150, (60, 120), (0.2, 0.5), (0.01, 0.05), (0.005, 0.04), (115, 140)),
        price_convertibles_numpy, price_convertibles_numba),
    "callable_bond_lattice": Kernel(
        floor_columns(draw_rows(300, (0.03, 0.065), (10, 31), (2, 10)), 1, 2),
        price_callables_numpy, price_callables_numba),
    "two_asset_adi": Kernel(
        draw_rows(4, (0.15, 0.35), (0.15, 0.35), (0.2, 0.8), (0.9, 1.1)),
        price_puts_numpy, price_puts_numba),
    "nelson_siegel_fit": Kernel(draw_yields(2500), fit_curves_numpy, fit_curves_numba),
    "fx_forward_book": Kernel(
        floor_columns(draw_rows(60000, (0, len(SPOTS)), (0.01, 5), (-4e6, 6e6), (0.9, 1.1)), 0),
        value_forwards_numpy, value_forwards_numba),
    "expected_credit_loss": Kernel(
        floor_columns(draw_rows(60000, (0, SEGMENT_COUNT), (0, 8), (0, 8), (2, 61), (1e4, 1e6),
                                (0.03, 0.09), (0, 1.2)), 0, 1, 2, 3),
        compute_coverage_numpy, compute_coverage_numba),
    "shortfall_allocation": Kernel(
        floor_columns(draw_rows(5000, (0, DESK_COUNT), (0, 20), (-4e6, 6e6), (0.5, 12)), 0, 1),
        allocate_shortfall_numpy, allocate_shortfall_numba),
}
