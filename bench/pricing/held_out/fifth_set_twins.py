"""The inputs, and the NumPy and Numba twins, of the fifth set of held-out kernels."""

import math
from typing import Any

import numpy as np
from scipy.linalg import lapack  # type: ignore

from support import Array, Kernel, compile_numba, compute_cdf, compute_cdf_array, draw_rows

RATE = 0.03
DENSITY_SCALE = 1 / math.sqrt(2 * math.pi)
PAIR_COUNT = 2500
FIXING_COUNT = 52
SCENARIO_COUNT = 1000
QUARTER_COUNT = 100
IN_FORCE_DISCOUNTS = np.exp(-0.25 * np.arange(1, QUARTER_COUNT + 1) * (RATE + 0.04))
TOLLING_PATH_COUNT = 1000
START_COST = 60.0
TREE_STEP_COUNT = 400
TREE_STEP = 10 / TREE_STEP_COUNT
GRID = np.linspace(-1, 1, 201)
GRID_SPACING = 0.01
GRID_STEP_COUNT = 100
PILLARS = np.array([0.0, 1, 2, 3, 5, 7, 10, 15, 20, 30])
NOMINAL_RATES = np.array([40, 39, 37, 36, 36, 37, 38, 40, 41, 40]) / 1000
INFLATION_RATES = np.array([30, 28, 26, 25, 24, 24, 24, 25, 25, 26]) / 1000
CAP_MATURITIES = np.array([1, 2, 3, 4, 5, 7, 10, 15, 20])
CAPLET_TIMES = 0.25 * np.arange(1, 81)
CAPLET_DISCOUNTS = np.exp(-CAPLET_TIMES * (0.04 - 0.01 * np.exp(-CAPLET_TIMES / 5)))
CAPLET_FORWARDS = 4 * (CAPLET_DISCOUNTS[:-1] / CAPLET_DISCOUNTS[1:] - 1)
CAPLET_ANNUITIES = 0.25 * CAPLET_DISCOUNTS[1:]
CAPLET_ROOT_TIMES = np.sqrt(CAPLET_TIMES[:-1])
EXPIRIES = np.array([0.25, 0.5, 1, 2, 5, 10])
TENORS = np.array([1.0, 2, 5, 10, 20])
VOLATILITIES = 0.011 - 0.0002 * EXPIRIES[:, None] - 0.0001 * TENORS
COUNTERPARTY_COUNT = 400
HAIRCUTS = np.array([0.005, 0.02, 0.03, 0.04, 0.08, 0.12])
BETAS = np.array([1.0, 1.0, 1.1, 1.3, 1.6, 2.2])
YIELD_SHOCKS = (0.0, 0.0025, 0.005, 0.01, 0.02)
MINIMUM_TRANSFER = 0.5
CURRENCY_COUNT = 5
BUCKET_ENDS = np.array([1, 3, 6, 12, 24, 36, 60, 120])
BUCKET_BY_MONTH = np.searchsorted(BUCKET_ENDS, np.arange(121))


def price_lookbacks_numpy(columns: Array, rng: Any) -> Array:
    results = []
    for spot, volatility, maturity in columns.T:
        dt = maturity / FIXING_COUNT
        drifts = (RATE - 0.5 * volatility**2) * dt * np.arange(1, FIXING_COUNT + 1)
        shocks = rng.standard_normal((PAIR_COUNT, FIXING_COUNT)).cumsum(axis=1)
        shocks *= volatility * math.sqrt(dt)
        payoffs = np.zeros(PAIR_COUNT)
        for paths in (drifts + shocks, drifts - shocks):
            payoffs += np.exp(paths[:, -1]) - np.exp(np.minimum(paths.min(axis=1), 0))
        payoffs *= 0.5 * spot * math.exp(-RATE * maturity)
        results.append((payoffs.mean(), payoffs.std(ddof=1) / math.sqrt(PAIR_COUNT)))
    return np.array(results)


@compile_numba
def price_lookbacks_numba(columns: Array, rng: Any) -> Array:
    results = np.empty((columns.shape[1], 2))
    for index in range(columns.shape[1]):
        spot, volatility, maturity = columns[:, index]
        dt = maturity / FIXING_COUNT
        drift = (RATE - 0.5 * volatility**2) * dt
        deviation = volatility * math.sqrt(dt)
        total = square_total = 0.0
        for _ in range(PAIR_COUNT):
            up = down = up_minimum = down_minimum = spot
            for _ in range(FIXING_COUNT):
                shock = deviation * rng.standard_normal()
                up *= math.exp(drift + shock)
                down *= math.exp(drift - shock)
                up_minimum = min(up, up_minimum)
                down_minimum = min(down, down_minimum)
            payoff = 0.5 * (up - up_minimum + down - down_minimum)
            total += payoff
            square_total += payoff**2
        average = total / PAIR_COUNT
        discount = math.exp(-RATE * maturity)
        results[index, 0] = discount * average
        results[index, 1] = discount * math.sqrt(
            (square_total / PAIR_COUNT - average**2) / (PAIR_COUNT - 1))
    return results


def value_guarantees_numpy(columns: Array, rng: Any) -> Array:
    results = []
    for premium, withdrawal_rate, fee_rate, volatility in columns.T:
        growths = np.exp(0.25 * (RATE - 0.5 * volatility**2)
                         + 0.5 * volatility * rng.standard_normal((SCENARIO_COUNT, QUARTER_COUNT)))
        balances = np.full(SCENARIO_COUNT, premium)
        bases = balances.copy()
        claims = fees = 0.0
        for quarter, weight in enumerate(IN_FORCE_DISCOUNTS):
            balances *= growths[:, quarter]
            charges = np.minimum(balances, 0.25 * fee_rate * bases)
            balances -= charges
            amounts = 0.25 * withdrawal_rate * bases
            funded = np.minimum(amounts, balances)
            balances -= funded
            fees += weight * charges.sum()
            claims += weight * (amounts - funded).sum()
            if quarter % 4 == 3:
                np.maximum(bases, balances, out=bases)
        results.append((claims, fees))
    return np.array(results) / SCENARIO_COUNT


@compile_numba
def value_guarantees_numba(columns: Array, rng: Any) -> Array:
    results = np.empty((columns.shape[1], 2))
    for index in range(columns.shape[1]):
        premium, withdrawal_rate, fee_rate, volatility = columns[:, index]
        drift = 0.25 * (RATE - 0.5 * volatility**2)
        claims = fees = 0.0
        for _ in range(SCENARIO_COUNT):
            balance = base = premium
            for quarter in range(QUARTER_COUNT):
                balance *= math.exp(drift + 0.5 * volatility * rng.standard_normal())
                fee = min(balance, 0.25 * fee_rate * base)
                balance -= fee
                amount = 0.25 * withdrawal_rate * base
                funded = min(amount, balance)
                balance -= funded
                fees += IN_FORCE_DISCOUNTS[quarter] * fee
                claims += IN_FORCE_DISCOUNTS[quarter] * (amount - funded)
                if quarter % 4 == 3:
                    base = max(base, balance)
        results[index, 0] = claims
        results[index, 1] = fees
    return results / SCENARIO_COUNT


def value_tolling_numpy(columns: Array, rng: Any) -> Array:
    variates = rng.standard_normal((TOLLING_PATH_COUNT, 2 * columns.shape[1])).T.copy()
    power_factors, gas_factors, profits = np.zeros((3, TOLLING_PATH_COUNT))
    running = np.zeros(TOLLING_PATH_COUNT, bool)
    start_count = 0
    for power, gas, first, second in zip(columns[0], columns[1], variates[::2], variates[1::2]):
        power_factors = 0.9 * power_factors + 0.12 * first
        gas_factors = 0.98 * gas_factors + 0.03 * (0.6 * first + 0.8 * second)
        margins = 16 * (power * np.exp(power_factors) - 2 * gas * np.exp(gas_factors) - 3)
        starts = ~running & (margins > START_COST)
        running = starts | (running & (margins >= -0.5 * START_COST))
        profits += margins * running - START_COST * starts
        start_count += int(np.count_nonzero(starts))
    return np.array([profits.mean(), np.quantile(profits, 0.05), start_count / TOLLING_PATH_COUNT])


@compile_numba
def value_tolling_numba(columns: Array, rng: Any) -> Array:
    profits = np.empty(TOLLING_PATH_COUNT)
    start_count = 0
    for path in range(TOLLING_PATH_COUNT):
        power_factor = gas_factor = profit = 0.0
        running = False
        for day in range(columns.shape[1]):
            first = rng.standard_normal()
            power_factor = 0.9 * power_factor + 0.12 * first
            gas_factor = 0.98 * gas_factor + 0.03 * (0.6 * first + 0.8 * rng.standard_normal())
            margin = 16 * (columns[0, day] * math.exp(power_factor)
                           - 2 * columns[1, day] * math.exp(gas_factor) - 3)
            if running and margin < -0.5 * START_COST:
                running = False
            elif running:
                profit += margin
            elif margin > START_COST:
                running = True
                start_count += 1
                profit += margin - START_COST
        profits[path] = profit
    return np.array([profits.mean(), np.quantile(profits, 0.05), start_count / TOLLING_PATH_COUNT])


def value_grants_numpy(columns: Array) -> Array:
    strikes, volatilities, vesting_years, exit_rates, multiples = columns
    ups = np.exp(volatilities * math.sqrt(TREE_STEP))
    probabilities = (math.exp((RATE - 0.01) * TREE_STEP) - 1 / ups) / (ups - 1 / ups)
    exit_probabilities = exit_rates * TREE_STEP
    weights = (1 - exit_probabilities) * math.exp(-RATE * TREE_STEP)
    prices = 50 * ups ** np.arange(-TREE_STEP_COUNT, TREE_STEP_COUNT + 1)[:, None]
    payoffs = np.maximum(prices - strikes, 0)
    exercised = prices >= multiples * strikes
    values = payoffs[::2]
    for step in range(TREE_STEP_COUNT - 1, -1, -1):
        nodes = slice(TREE_STEP_COUNT - step, TREE_STEP_COUNT + step + 1, 2)
        vested = step * TREE_STEP >= vesting_years
        values = (weights * probabilities * values[1:] + weights * (1 - probabilities) * values[:-1]
                  + vested * exit_probabilities * payoffs[nodes])
        np.copyto(values, payoffs[nodes], where=vested & exercised[nodes])
    return values


@compile_numba
def value_grants_numba(columns: Array) -> Array:
    results = np.empty(columns.shape[1])
    for index in range(columns.shape[1]):
        strike, volatility, vesting_years, exit_rate, multiple = columns[:, index]
        up = math.exp(volatility * math.sqrt(TREE_STEP))
        probability = (math.exp((RATE - 0.01) * TREE_STEP) - 1 / up) / (up - 1 / up)
        exit_probability = exit_rate * TREE_STEP
        weight = (1 - exit_probability) * math.exp(-RATE * TREE_STEP)
        prices = 50 * up ** (2.0 * np.arange(TREE_STEP_COUNT + 1) - TREE_STEP_COUNT)
        values = np.maximum(prices - strike, 0.0)
        for step in range(TREE_STEP_COUNT - 1, -1, -1):
            vested = step * TREE_STEP >= vesting_years
            for node in range(step + 1):
                price = up * prices[node]
                prices[node] = price
                value = weight * (probability * values[node + 1] + (1 - probability) * values[node])
                if vested and price >= multiple * strike:
                    value = price - strike
                elif vested:
                    value += exit_probability * max(price - strike, 0.0)
                values[node] = value
        results[index] = values[0]
    return results


def price_asians_numpy(columns: Array) -> Array:
    """Solves the options' systems as one, which the Dirichlet rows keep independent."""
    strikes, volatilities, maturities = columns
    dts = maturities / GRID_STEP_COUNT
    scales = 0.5 * volatilities**2 * dts / GRID_SPACING**2
    solutions = np.tile(np.maximum(GRID, 0), len(strikes))
    for step in range(1, GRID_STEP_COUNT + 1):
        holdings = (1 - np.exp(-RATE * step * dts)) / (RATE * maturities)
        coefficients = -scales[:, None] * (holdings[:, None] - GRID)**2
        coefficients[:, [0, -1]] = 0
        band = coefficients.ravel()
        solutions = lapack.dgtsv(band[1:], 1 - 2 * band, band[:-1], solutions)[3]
    points = holdings - np.exp(-RATE * maturities) * strikes / 100
    return 100 * np.array([np.interp(point, GRID, solution)
                           for point, solution in zip(points, solutions.reshape(len(strikes), -1))])


@compile_numba
def price_asians_numba(columns: Array) -> Array:
    results = np.empty(columns.shape[1])
    size = len(GRID)
    ratios = np.zeros(size)
    for index in range(columns.shape[1]):
        strike, volatility, maturity = columns[:, index]
        dt = maturity / GRID_STEP_COUNT
        scale = 0.5 * volatility**2 * dt / GRID_SPACING**2
        solution = np.maximum(GRID, 0.0)
        holding = 0.0
        for step in range(1, GRID_STEP_COUNT + 1):
            holding = (1 - math.exp(-RATE * step * dt)) / (RATE * maturity)
            for node in range(1, size - 1):
                coefficient = -scale * (holding - GRID[node])**2
                pivot = 1 - 2 * coefficient - coefficient * ratios[node - 1]
                ratios[node] = coefficient / pivot
                solution[node] = (solution[node] - coefficient * solution[node - 1]) / pivot
            for node in range(size - 2, 0, -1):
                solution[node] -= ratios[node] * solution[node + 1]
        results[index] = 100 * np.interp(holding - math.exp(-RATE * maturity) * strike / 100,
                                         GRID, solution)
    return results


def value_inflation_swaps_numpy(columns: Array) -> Array:
    notionals, fixed_rates, maturities = columns
    schedules = maturities[:, None] - np.arange(30)
    swaps = np.nonzero(schedules > 0)[0]
    times = schedules[schedules > 0]

    def compute_fixings(fixing_times: Array, shift: float) -> Array:
        rates = np.interp(fixing_times, PILLARS, INFLATION_RATES + shift, left=0.03)
        return (1 + rates)**fixing_times

    def value_book(nominal_shift: float, inflation_shift: float) -> Array:
        discounts = np.exp(-np.interp(times, PILLARS, NOMINAL_RATES + nominal_shift) * times)
        ratios = (compute_fixings(times, inflation_shift)
                  / compute_fixings(times - 1, inflation_shift))
        return (notionals[swaps] * discounts) @ (ratios - 1 - fixed_rates[swaps])

    base_value = value_book(0, 0)
    return np.array([base_value, value_book(1e-4, 0) - base_value,
                     value_book(0, 1e-4) - base_value])


@compile_numba
def locate_segment(axis: Array, x: float) -> tuple[int, float]:
    """Returns the index of the segment of `axis` that contains `x`, and its right end's weight."""
    index = 0
    while index < len(axis) - 2 and x > axis[index + 1]:
        index += 1
    return index, (x - axis[index]) / (axis[index + 1] - axis[index])


@compile_numba
def interpolate_rate(rates: Array, time: float) -> Array:
    index, weight = locate_segment(PILLARS, time)
    return rates[index] + weight * (rates[index + 1] - rates[index])


@compile_numba
def compute_fixing(time: float, shift: float) -> Array:
    return (1.03 if time < 0 else 1 + interpolate_rate(INFLATION_RATES, time) + shift)**time


@compile_numba
def value_inflation_swaps_numba(columns: Array) -> Array:
    values = np.zeros(3)
    for scenario, (nominal_shift, shift) in enumerate(((0.0, 0.0), (1e-4, 0.0), (0.0, 1e-4))):
        for index in range(columns.shape[1]):
            time = columns[2, index]
            value = 0.0
            while time > 0:
                discount = math.exp(-(interpolate_rate(NOMINAL_RATES, time) + nominal_shift) * time)
                ratio = compute_fixing(time, shift) / compute_fixing(time - 1, shift)
                value += discount * (ratio - 1 - columns[1, index])
                time -= 1
            values[scenario] += columns[0, index] * value
    values[1:] -= values[0]
    return values


def strip_caplets_numpy(columns: Array) -> Array:
    strikes, long_volatilities, humps = columns
    log_moneyness = np.log(CAPLET_FORWARDS / strikes[:, None])

    def price_caps(caplets: slice, volatilities: Array) -> tuple[Array, Array]:
        deviations = volatilities[:, None] * CAPLET_ROOT_TIMES[caplets]
        d1 = log_moneyness[:, caplets] / deviations + 0.5 * deviations
        return (CAPLET_FORWARDS[caplets] * compute_cdf_array(d1) - strikes[:, None]
                * compute_cdf_array(d1 - deviations)) @ CAPLET_ANNUITIES[caplets], d1

    vega_scales = DENSITY_SCALE * CAPLET_ANNUITIES * CAPLET_FORWARDS * CAPLET_ROOT_TIMES
    results = []
    start, previous_prices = 0, np.zeros(len(strikes))
    for maturity in CAP_MATURITIES:
        end = 4 * maturity - 1
        volatilities = long_volatilities + humps * math.exp(-maturity / 6)
        cap_prices = price_caps(slice(end), volatilities)[0]
        while True:
            prices, d1 = price_caps(slice(start, end), volatilities)
            corrections = ((prices - (cap_prices - previous_prices))
                           / (np.exp(-0.5 * d1**2) @ vega_scales[start:end]))
            volatilities -= corrections
            if np.abs(corrections).max() < 1e-10:
                break
        results.append(volatilities.mean())
        start, previous_prices = end, cap_prices
    return np.array(results)


@compile_numba
def price_cap(start: int, end: int, strike: float, volatility: float,
              needs_vega: bool) -> tuple[float, float]:
    price = vega = 0.0
    for index in range(start, end):
        forward, annuity = CAPLET_FORWARDS[index], CAPLET_ANNUITIES[index]
        deviation = volatility * CAPLET_ROOT_TIMES[index]
        d1 = math.log(forward / strike) / deviation + 0.5 * deviation
        price += annuity * (forward * compute_cdf(d1) - strike * compute_cdf(d1 - deviation))
        if needs_vega:
            vega += annuity * forward * CAPLET_ROOT_TIMES[index] * math.exp(-0.5 * d1**2)
    return price, DENSITY_SCALE * vega


@compile_numba
def strip_caplets_numba(columns: Array) -> Array:
    totals = np.zeros(len(CAP_MATURITIES))
    for index in range(columns.shape[1]):
        strike, long_volatility, hump = columns[:, index]
        start, previous_price = 0, 0.0
        for cap, maturity in enumerate(CAP_MATURITIES):
            end = 4 * maturity - 1
            volatility = long_volatility + hump * math.exp(-maturity / 6)
            cap_price = price_cap(0, end, strike, volatility, False)[0]
            correction = 1.0
            while abs(correction) >= 1e-10:
                price, vega = price_cap(start, end, strike, volatility, True)
                correction = (price - (cap_price - previous_price)) / vega
                volatility -= correction
            totals[cap] += volatility
            start, previous_price = end, cap_price
    return totals / columns.shape[1]


def bucket_vegas_numpy(columns: Array) -> Array:
    notionals, strikes, expiries, tenors, sides = columns
    tenors = tenors.astype(int)

    def locate_segments(axis: Array, points: Array) -> tuple[Array, Array]:
        indexes = np.searchsorted(axis[1:-1], points)
        return indexes, (points - axis[indexes]) / np.diff(axis)[indexes]

    rows, u = locate_segments(EXPIRIES, expiries)
    segments, v = locate_segments(TENORS, tenors)
    nodes = rows * len(TENORS) + segments + np.array([[0], [1], [len(TENORS)], [len(TENORS) + 1]])
    weights = np.array([(1 - u) * (1 - v), (1 - u) * v, u * (1 - v), u * v])
    times = expiries + np.arange(tenors.max() + 1)[:, None]
    discounts = np.exp(-times * (0.03 + 0.0003 * times))
    annuities = (discounts[1:] * (np.arange(1, len(times))[:, None] <= tenors)).sum(axis=0)
    forwards = (discounts[0] - discounts[tenors, np.arange(len(tenors))]) / annuities
    moneyness = np.where(sides < 0.5, 1, -1) * (forwards - strikes)
    deviations = (weights * VOLATILITIES.ravel()[nodes]).sum(axis=0) * np.sqrt(expiries)
    d = moneyness / deviations
    densities = DENSITY_SCALE * np.exp(-0.5 * d**2)
    scales = notionals * annuities
    vegas = scales * np.sqrt(expiries) * densities
    return np.append(scales @ (moneyness * compute_cdf_array(d) + deviations * densities),
                     np.bincount(nodes.ravel(), (weights * vegas).ravel(), VOLATILITIES.size))


@compile_numba
def compute_discount(time: float) -> float:
    return math.exp(-time * (0.03 + 0.0003 * time))


@compile_numba
def bucket_vegas_numba(columns: Array) -> Array:
    vegas = np.zeros(VOLATILITIES.shape)
    total = 0.0
    for index in range(columns.shape[1]):
        expiry, tenor = columns[2, index], int(columns[3, index])
        i, u = locate_segment(EXPIRIES, expiry)
        j, v = locate_segment(TENORS, tenor)
        corners = ((i, j, (1 - u) * (1 - v)), (i, j + 1, (1 - u) * v),
                   (i + 1, j, u * (1 - v)), (i + 1, j + 1, u * v))
        volatility = annuity = 0.0
        for row, column, weight in corners:
            volatility += weight * VOLATILITIES[row, column]
        for year in range(1, tenor + 1):
            annuity += compute_discount(expiry + year)
        forward = (compute_discount(expiry) - compute_discount(expiry + tenor)) / annuity
        moneyness = (1 if columns[4, index] < 0.5 else -1) * (forward - columns[1, index])
        deviation = volatility * math.sqrt(expiry)
        d = moneyness / deviation
        density = DENSITY_SCALE * math.exp(-0.5 * d**2)
        scale = columns[0, index] * annuity
        total += scale * (moneyness * compute_cdf(d) + deviation * density)
        vega = scale * math.sqrt(expiry) * density
        for row, column, weight in corners:
            vegas[row, column] += weight * vega
    return np.append(np.array([total]), vegas)


def compute_margin_calls_numpy(columns: Array) -> Array:
    counterparties, classes = columns[:2].astype(int)
    cash, repo_rates, days, coverages, durations = columns[2:]
    owed = cash * (1 + repo_rates * days / 360)
    collateral = cash * coverages * (1 - HAIRCUTS[classes])
    sensitivities = durations * BETAS[classes]
    results = []
    for shock in YIELD_SHOCKS:
        netted = np.bincount(counterparties, owed - collateral * np.exp(-shock * sensitivities))
        calls = netted[netted > MINIMUM_TRANSFER]
        results.append((calls.sum(), calls.max(), len(calls)))
    return np.array(results)


@compile_numba
def compute_margin_calls_numba(columns: Array) -> Array:
    counterparties, classes, cash, repo_rates, days, coverages, durations = columns
    netted = np.zeros((len(YIELD_SHOCKS), COUNTERPARTY_COUNT))
    for index in range(len(cash)):
        owed = cash[index] * (1 + repo_rates[index] * days[index] / 360)
        collateral = cash[index] * coverages[index] * (1 - HAIRCUTS[int(classes[index])])
        sensitivity = durations[index] * BETAS[int(classes[index])]
        for scenario, shock in enumerate(YIELD_SHOCKS):
            netted[scenario, int(counterparties[index])] += (
                owed - collateral * math.exp(-shock * sensitivity))
    results = np.empty((len(YIELD_SHOCKS), 3))
    for scenario, exposures in enumerate(netted):
        calls = exposures[exposures > MINIMUM_TRANSFER]
        results[scenario] = calls.sum(), calls.max(), float(len(calls))
    return results


def build_ladders_numpy(columns: Array) -> Array:
    """Uses the closed form of each kind of loan's cumulative cash flow."""
    currencies, principals, rates, months, kinds = columns
    currencies, rates, months = currencies.astype(int), rates / 12, np.floor(months)
    installments = principals * rates / (1 - (1 + rates)**-months)
    results = []
    for end in BUCKET_ENDS:
        elapsed = np.minimum(end, months)
        linear = elapsed * (1 / months + rates * (1 - 0.5 * (elapsed - 1) / months))
        bullet = elapsed * rates + (elapsed == months)
        results.append(np.bincount(currencies, np.where(
            kinds < 0.5, installments * elapsed,
            principals * np.where(kinds < 0.8, linear, bullet))))
    return np.transpose(results)


@compile_numba
def build_ladders_numba(columns: Array) -> Array:
    ladders = np.zeros((CURRENCY_COUNT, len(BUCKET_ENDS)))
    for index in range(columns.shape[1]):
        currency, months = int(columns[0, index]), int(columns[3, index])
        principal, rate, kind = columns[1, index], columns[2, index] / 12, columns[4, index]
        installment = principal * rate / (1 - (1 + rate)**-months)
        balance = principal
        for month in range(1, months + 1):
            interest = balance * rate
            if kind < 0.5:
                repayment = installment - interest
            elif kind < 0.8:
                repayment = principal / months
            else:
                repayment = balance if month == months else 0.0
            ladders[currency, BUCKET_BY_MONTH[month]] += interest + repayment
            balance -= repayment
    for bucket in range(1, len(BUCKET_ENDS)):
        ladders[:, bucket] += ladders[:, bucket - 1]
    return ladders


KERNELS = {
    "lookback_antithetic": Kernel(
        draw_rows(4, (80, 120), (0.15, 0.4), (0.9, 1.1)),
        price_lookbacks_numpy, price_lookbacks_numba, 4 * PAIR_COUNT * FIXING_COUNT),
    "withdrawal_guarantee": Kernel(
        draw_rows(5, (50, 500), (0.04, 0.06), (0.008, 0.015), (0.12, 0.22)),
        value_guarantees_numpy, value_guarantees_numba, 5 * SCENARIO_COUNT * QUARTER_COUNT),
    "tolling_agreement": Kernel(
        draw_rows(365, (60, 80), (30, 34)),
        value_tolling_numpy, value_tolling_numba, 2 * 365 * TOLLING_PATH_COUNT),
    "employee_stock_options": Kernel(
        draw_rows(100, (35, 65), (0.2, 0.5), (1, 4), (0.02, 0.1), (1.8, 3)),
        value_grants_numpy, value_grants_numba),
    "vecer_asian_pde": Kernel(
        draw_rows(30, (90, 110), (0.15, 0.45), (0.5, 2)), price_asians_numpy, price_asians_numba),
    "inflation_swap_book": Kernel(
        draw_rows(2000, (1, 50), (0.015, 0.028), (1, 30)),
        value_inflation_swaps_numpy, value_inflation_swaps_numba),
    "caplet_stripping": Kernel(
        draw_rows(300, (0.025, 0.05), (0.2, 0.3), (0.02, 0.08)),
        strip_caplets_numpy, strip_caplets_numba),
    "swaption_vega_buckets": Kernel(
        draw_rows(30000, (1, 100), (0.02, 0.05), (0.25, 10), (1, 21), (0, 1)),
        bucket_vegas_numpy, bucket_vegas_numba),
    "repo_margin_calls": Kernel(
        draw_rows(100000, (0, COUNTERPARTY_COUNT), (0, 6), (1, 50), (0.02, 0.05), (1, 90),
                  (1.02, 1.1), (0.5, 12)),
        compute_margin_calls_numpy, compute_margin_calls_numba),
    "liquidity_ladder": Kernel(
        draw_rows(30000, (0, CURRENCY_COUNT), (10, 1000), (0.02, 0.09), (1, 121), (0, 1)),
        build_ladders_numpy, build_ladders_numba),
}
