"""NumPy and Numba twins of the second set of held-out kernels."""

import math

import numpy as np

from support import Array, Kernel, compile_numba, compute_cdf, compute_cdf_array, draw_rows

DENSITY_SCALE = 0.3989422804014327
HALTON_BASES = np.array([[2, 3], [5, 7], [11, 13], [17, 19], [23, 29], [31, 37]])


def price_barriers_numpy(columns: Array) -> Array:
    spot, strike, volatility = columns[:, :, None]
    dx = volatility * math.sqrt(3 / 200)
    drift = (0.03 - volatility ** 2 / 2) / 200 / (2 * dx)
    prices = np.maximum(0, spot * np.exp(dx * np.arange(-200, 201)) - strike)
    for step in range(199, -1, -1):
        prices = (spot * np.exp(dx * np.arange(-step, step + 1)) >= 70) * math.exp(-0.03 / 200) * (
            (1 / 6 - drift) * prices[:, :-2] + 2 / 3 * prices[:, 1:-1]
            + (1 / 6 + drift) * prices[:, 2:])
    return prices[:, 0]


@compile_numba
def price_barriers_numba(columns: Array) -> Array:
    results = np.empty(columns.shape[1])
    for row, (spot, strike, volatility) in enumerate(columns.T):
        dx = volatility * math.sqrt(3 / 200)
        drift, discount = (0.03 - volatility ** 2 / 2) / 200 / (2 * dx), math.exp(-0.03 / 200)
        prices = np.maximum(0, spot * np.exp(dx * np.arange(-200, 201)) - strike)
        for step in range(199, -1, -1):
            for index in range(2 * step + 1):
                prices[index] = 0 if spot * math.exp(dx * (index - step)) < 70 else discount * (
                    (1 / 6 - drift) * prices[index] + 2 / 3 * prices[index + 1]
                    + (1 / 6 + drift) * prices[index + 2])
        results[row] = prices[0]
    return results


def price_calls(strike: Array, years: Array, volatility: Array) -> tuple[Array, Array]:
    deviation = volatility * np.sqrt(years)
    d1 = np.log(100 / strike) / deviation + deviation / 2
    return (100 * compute_cdf_array(d1) - strike * compute_cdf_array(d1 - deviation),
            100 * np.sqrt(years) * DENSITY_SCALE * np.exp(d1 * d1 / -2))


CHAIN_ROWS = draw_rows(40000, (80, 125), (0.25, 3), (0.15, 0.6))
CHAIN_PRICES = price_calls(*CHAIN_ROWS.T)[0]


def solve_chain_numpy(columns: Array) -> Array:
    volatility, step = np.full(len(CHAIN_PRICES), 0.4), np.ones(1)
    while np.abs(step).max() >= 1e-10:
        price, vega = price_calls(columns[0], columns[1], volatility)
        step = (price - CHAIN_PRICES) / vega
        volatility -= step
    return volatility.mean()


@compile_numba
def solve_chain_numba(columns: Array) -> Array:
    total = 0.0
    for strike, years, target in zip(columns[0], columns[1], CHAIN_PRICES):
        volatility, step = 0.4, 1.0
        while abs(step) >= 1e-10:
            deviation = volatility * math.sqrt(years)
            d1 = math.log(100 / strike) / deviation + deviation / 2
            step = ((100 * compute_cdf(d1) - strike * compute_cdf(d1 - deviation) - target)
                    / (100 * math.sqrt(years) * DENSITY_SCALE * math.exp(d1 * d1 / -2)))
            volatility -= step
        total += volatility
    return total / len(CHAIN_PRICES)


def backtest_numpy(columns: Array) -> Array:
    fast_span, slow_span = np.meshgrid(np.arange(2, 22), np.arange(30, 155, 5))
    price, fast, slow = 100.0, np.full(fast_span.shape, 100.0), np.full(fast_span.shape, 100.0)
    position, profit, peak, drawdown = np.zeros((4, *fast_span.shape))
    for daily_return in columns[0]:
        profit += position * (price * daily_return)
        price += price * daily_return
        fast += (price - fast) / fast_span
        slow += (price - slow) / slow_span
        target = np.where(fast > slow, 1, -1)
        profit -= 0.01 * np.abs(target - position)
        position, peak = target, np.maximum(peak, profit)
        drawdown = np.maximum(drawdown, peak - profit)
    return profit.max(), drawdown.max()


@compile_numba
def backtest_numba(columns: Array) -> Array:
    best_profit, worst_drawdown = -math.inf, 0.0
    for fast_span in range(2, 22):
        for slow_span in range(30, 155, 5):
            price = fast = slow = 100.0
            position, profit, peak = 0, 0.0, 0.0
            for daily_return in columns[0]:
                profit += position * (price * daily_return)
                price += price * daily_return
                fast += (price - fast) / fast_span
                slow += (price - slow) / slow_span
                target = 1 if fast > slow else -1
                profit -= 0.01 * abs(target - position)
                position, peak = target, max(peak, profit)
                worst_drawdown = max(worst_drawdown, peak - profit)
            best_profit = max(best_profit, profit)
    return best_profit, worst_drawdown


BOND_ROWS = draw_rows(2000, (1, 8), (1, 30))
FLOW_YEARS, FLOW_AMOUNTS = np.array([
    (maturity - index / 2, coupon / 2 + 100 * (index == 0))
    for coupon, maturity in BOND_ROWS for index in range(math.ceil(2 * maturity))]).T.copy()


def compute_durations_numpy(_columns: Array) -> Array:
    def value_portfolio(tenor: int, size: float) -> Array:
        rates = (0.02 + 0.02 * (1 - np.exp(FLOW_YEARS / -5))
                 + size * np.maximum(0, 1 - np.abs(FLOW_YEARS - tenor) / 3))
        return FLOW_AMOUNTS @ np.exp(-rates * FLOW_YEARS)

    return 1 - np.array([value_portfolio(3 * index, 0.01) for index in range(1, 11)]
                        ) / value_portfolio(0, 0)


@compile_numba
def compute_durations_numba(_columns: Array) -> Array:
    values = np.zeros(11)
    for index in range(11):
        for years, amount in zip(FLOW_YEARS, FLOW_AMOUNTS):
            bump = 0.01 * (index > 0) * max(0, 1 - abs(years - 3 * index) / 3)
            rate = 0.02 + 0.02 * (1 - math.exp(years / -5)) + bump
            values[index] += amount * math.exp(-rate * years)
    return 1 - values[1:] / values[0]


def compute_margin_numpy(columns: Array) -> Array:
    bucket, tenor, amount = np.floor(columns[0]), columns[1], columns[2]
    decay = np.exp(-0.03 * np.abs(tenor[:, None] - tenor) / np.minimum(tenor[:, None], tenor))
    correlation = np.maximum(0.4, decay) * np.where(bucket[:, None] == bucket, 1, 0.27)
    return math.sqrt(amount @ correlation @ amount)


@compile_numba
def compute_margin_numba(columns: Array) -> Array:
    bucket, tenor, amount = np.floor(columns[0]), columns[1], columns[2]
    total = 0.0
    for left in range(len(tenor)):
        for right in range(len(tenor)):
            distance = abs(tenor[left] - tenor[right]) / min(tenor[left], tenor[right])
            total += (max(0.4, math.exp(-0.03 * distance)) * amount[left] * amount[right]
                      * (1 if bucket[left] == bucket[right] else 0.27))
    return math.sqrt(total)


def compute_slippage_numpy(columns: Array) -> Array:
    _, _, price, size = columns
    _, bar = np.unique(100 * columns[0].astype(int) + columns[1].astype(int), return_inverse=True)
    return size @ (price - (np.bincount(bar, price * size) / np.bincount(bar, size))[bar]) ** 2


@compile_numba
def compute_slippage_numba(columns: Array) -> Array:
    bars = {-1: (0.0, 0.0)}
    for ticker, minute, price, size in columns.T:
        key = 100 * int(ticker) + int(minute)
        value, volume = bars.get(key, (0.0, 0.0))
        bars[key] = (value + price * size, volume + size)
    total = 0.0
    for ticker, minute, price, size in columns.T:
        value, volume = bars[100 * int(ticker) + int(minute)]
        total += size * (price - value / volume) ** 2
    return total


def backtest_var_numpy(columns: Array) -> Array:
    limits = np.quantile(np.lib.stride_tricks.sliding_window_view(columns[0, :-1], 250), 0.01, 1)
    return (columns[0, 250:] < limits).sum(), limits.mean()


@compile_numba
def backtest_var_numba(columns: Array) -> Array:
    pnl = columns[0]
    limits = np.array([np.quantile(pnl[day - 250:day], 0.01) for day in range(250, len(pnl))])
    return float((pnl[250:] < limits).sum()), limits.mean()


SMILE_GRID = np.stack(np.meshgrid(*(start + step * np.arange(10) for start, step in (
    (0, 0.01), (0, 0.03), (-0.9, 0.1), (0.1, 0.1))))).reshape(4, -1).T.copy()


def fit_smile_numpy(columns: Array) -> Array:
    (level, slope, skew, width), (k, variance) = SMILE_GRID.T[:, :, None], columns
    return ((level + slope * (skew * k + np.sqrt(k * k + width * width)) - variance) ** 2
            ).sum(axis=1).min()


@compile_numba
def fit_smile_numba(columns: Array) -> Array:
    best_error = math.inf
    for level, slope, skew, width in SMILE_GRID:
        error = 0.0
        for k, variance in zip(columns[0], columns[1]):
            error += (level + slope * (skew * k + math.sqrt(k * k + width * width)) - variance) ** 2
        best_error = min(best_error, error)
    return best_error


def replicate_cms_numpy(columns: Array) -> Array:
    forward, years, volatility = columns[:, :, None]
    weights = np.array([1, *[4, 2] * 99, 4, 1])
    total = 0.0
    for sign, lower, upper in ((-1, -0.05, forward), (1, forward, 0.2)):
        strike = lower + np.arange(201) * ((upper - lower) / 200)
        deviation = np.sqrt(years) * volatility * (1 + 20 * (strike - forward) ** 2)
        d = sign * (forward - strike) / deviation
        prices = deviation * (d * compute_cdf_array(d) + DENSITY_SCALE * np.exp(-0.5 * d * d))
        total += (prices / (1 + strike) * ((upper - lower) / 600) @ weights).sum()
    return total


@compile_numba
def replicate_cms_numba(columns: Array) -> Array:
    total = 0.0
    for forward, years, volatility in columns.T:
        for sign, lower, upper in ((-1, -0.05, forward), (1, forward, 0.2)):
            width = (upper - lower) / 200
            for index in range(201):
                strike = lower + index * width
                deviation = math.sqrt(years) * volatility * (1 + 20 * (strike - forward) ** 2)
                d = sign * (forward - strike) / deviation
                price = deviation * (d * compute_cdf(d) + DENSITY_SCALE * math.exp(-0.5 * d * d))
                weight = 1 if index % 200 == 0 else 2 + 2 * (index % 2)
                total += weight * price / (1 + strike) * width / 3
    return total


def price_asians_numpy(columns: Array) -> Array:
    def invert_digits(base: int) -> Array:
        indexes, points, scale = np.arange(1, 20001), np.zeros(20000), 1.0
        while indexes[-1] > 0:
            indexes, digits = np.divmod(indexes, base)
            scale /= base
            points += digits * scale
        return points

    normals = np.array([np.sqrt(-2 * np.log(invert_digits(first)))
                        * np.cos(math.tau * invert_digits(second))
                        for first, second in HALTON_BASES])
    averages = (100 * np.exp((-0.005 + 0.1 * normals).cumsum(axis=0))).mean(axis=0)
    return np.maximum(0, averages - columns.T).mean(axis=1)


@compile_numba
def invert_index_digits(index: int, base: int) -> float:
    point, scale = 0.0, 1.0
    while index > 0:
        scale /= base
        point += index % base * scale
        index //= base
    return point


@compile_numba
def price_asians_numba(columns: Array) -> Array:
    averages = np.zeros(20000)
    for index in range(20000):
        spot = 100.0
        for first, second in HALTON_BASES:
            normal = (math.sqrt(-2 * math.log(invert_index_digits(index + 1, first)))
                      * math.cos(math.tau * invert_index_digits(index + 1, second)))
            spot *= math.exp(-0.005 + 0.1 * normal)
            averages[index] += spot / 6
    return np.array([np.maximum(0, averages - strike).mean() for strike in columns[0]])


KERNELS = {
    "trinomial_barrier": Kernel(draw_rows(60, (85, 115), (90, 110), (0.15, 0.4)),
                                price_barriers_numpy, price_barriers_numba),
    "implied_volatility_chain": Kernel(CHAIN_ROWS, solve_chain_numpy, solve_chain_numba),
    "crossover_backtest": Kernel(draw_rows(2500, (-0.02, 0.02)), backtest_numpy, backtest_numba),
    "key_rate_durations": Kernel(BOND_ROWS, compute_durations_numpy, compute_durations_numba),
    "initial_margin": Kernel(draw_rows(800, (0, 12), (0.25, 30), (-1e4, 2e4)),
                             compute_margin_numpy, compute_margin_numba),
    "trade_slippage": Kernel(draw_rows(150000, (0, 100), (0, 60), (99, 101), (1, 500)),
                             compute_slippage_numpy, compute_slippage_numba),
    "rolling_var_backtest": Kernel(draw_rows(4000, (-1e6, 1e6)),
                                   backtest_var_numpy, backtest_var_numba),
    "smile_grid_search": Kernel(draw_rows(100, (-0.6, 0.4), (0.06, 0.1)),
                                fit_smile_numpy, fit_smile_numba),
    "cms_replication": Kernel(draw_rows(1000, (0.01, 0.05), (1, 20), (0.005, 0.012)),
                              replicate_cms_numpy, replicate_cms_numba),
    "halton_asian": Kernel(draw_rows(5, (90, 110)), price_asians_numpy, price_asians_numba),
}
