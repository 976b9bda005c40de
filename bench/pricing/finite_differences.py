"""Twins of the PDE kernels."""

import numpy as np

from twin import Array, Twin, njit


@njit
def solve_explicit(step_count: int, rate: float, sigma: float) -> Array:
    dt = 1 / step_count
    payoff = np.maximum(100.0 - np.arange(201), 0)
    grid = payoff
    for _ in range(step_count):
        previous, grid = grid, payoff.copy()
        for i in range(1, 200):
            down, value, up = previous[i - 1], previous[i], previous[i + 1]
            change = (0.5 * sigma * sigma * i * i * (up - 2 * value + down)
                      + rate * i * (up - down) / 2 - rate * value)
            grid[i] = max(payoff[i], value + dt * change)
    return grid


def solve_explicit_numpy(step_count: int, rate: float, sigma: float) -> Array:
    spots = np.arange(1, 200)
    diffusion, drift = 0.5 * (sigma * spots) ** 2 / step_count, 0.5 * rate * spots / step_count
    down, middle, up = diffusion - drift, 1 - 2 * diffusion - rate / step_count, diffusion + drift
    grid = np.maximum(100.0 - np.arange(201), 0)
    payoff = grid[1:-1].copy()
    for _ in range(step_count):
        grid[1:-1] = np.maximum(payoff, down * grid[:-2] + middle * grid[1:-1] + up * grid[2:])
    return grid


@njit
def solve_crank_nicolson(size: int, step_count: int) -> Array:
    dt = 1 / step_count
    lower, diagonal, upper, right = np.zeros((4, size + 1))
    grid = np.maximum(0.5 * np.arange(size + 1) - 100, 0)
    grid[size] = 0
    for step in range(step_count):
        for i in range(1, size):
            diffusion = ((0.3 - 0.0003 * i + 0.05 * step * dt) * i) ** 2
            a = 0.25 * dt * (diffusion - 0.03 * i)
            b = -0.5 * dt * (diffusion + 0.03)
            c = 0.25 * dt * (diffusion + 0.03 * i)
            lower[i], diagonal[i], upper[i] = -a, 1 - b, -c
            right[i] = a * grid[i - 1] + (1 + b) * grid[i] + c * grid[i + 1]
        for i in range(2, size):
            factor = lower[i] / diagonal[i - 1]
            diagonal[i] -= factor * upper[i - 1]
            right[i] -= factor * right[i - 1]
        for i in range(size - 1, 0, -1):
            grid[i] = (right[i] - upper[i] * grid[i + 1]) / diagonal[i]
    return grid


TWINS = {
    "explicit_pde": Twin((8000, 0.03, 0.25), solve_explicit, solve_explicit_numpy),
    "crank_nicolson": Twin((400, 1500), solve_crank_nicolson),
}
