# Held-out kernels: the first result of a second set

The [first set](held-out-kernels.md) had been tuned on. A model wrote ten more, with the twins in `second_set_twins.py`. It used the reference, and had not read the vectorizer or the native tier,
but it knew the first set's result and the list of known gaps. No kernel, twin or size changed after this run. The method is the first set's; the machine's load was 90 to 120, and five kernels ran at a time.
The executable had the changes up to "Document the vectorizer's new cases, nest trials and the root search". Times are in ms.

| Kernel | Alate | Loops off | 0.3.0 | NumPy | Numba | Ratio | Ratio of 0.3.0 | First call over that with loops off |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cms_replication | 2.4-3.5 | 14.6 | 2.3 | 20.0 | 15.7 | 6.47 | 6.78 | 0.48 |
| trinomial_barrier | 6.7-8.9 | 53.0 | 11.7 | 25.6 | 19.7 | 2.96 | 1.68 | 0.38 |
| crossover_backtest | 3.3-3.8 | 14.9 | 3.3 | 69.0 | 9.5 | 2.88 | 2.84 | 0.81 |
| initial_margin | 2.9-3.1 | 35.9 | 3.7 | 10.1 | 8.4 | 2.87 | 2.31 | 0.37 |
| implied_volatility_chain | 4.0-4.4 | 13.9 | 3.9 | 17.3 | 8.8 | 2.21 | 2.26 | 0.64 |
| smile_grid_search | 2.0-2.1 | 20.2 | 1.9 | 15.4 | 2.3 | 1.19 | 1.24 | 0.34 |
| halton_asian | 13.6-28.2 | 24.8 | 31.5 | 13.3 | 14.5 | 0.98 | 0.42 | 1.72 |
| key_rate_durations | 8.4-8.9 | 29.7 | 11.1 | 6.8 | 16.6 | 0.80 | 0.61 | 1.23 |
| rolling_var_backtest | 15.5-16.4 | 15.1 | 13.2 | 10.8 | 16.6 | 0.70 | 0.82 | 1.09 |
| trade_slippage | 19.2-20.9 | 15.6 | 14.6 | 8.5 | 9.1 | 0.44 | 0.58 | 1.14 |

**The geometric mean is 1.59 (target 2.0), and the minimum 0.44 (target 0.7).** Release 0.3.0 has 1.38 on this set, against 0.67 on the first, so most of the difference from the first set's 0.72 is the choice of kernels.
Two of the three runs of `halton_asian` took twice as long as the best.
