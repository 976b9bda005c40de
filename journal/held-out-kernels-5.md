# A fifth set of held-out kernels

A model wrote the ten kernels of `run.py --set 5` from the manual, unseen by those who changed the compiler. Nothing was tuned on them. Their results have the same bits as in 0.3.0, with loops on and off.

**The result misses both targets.** In three runs on an idle EPYC, the geometric mean was 0.87, 0.89 and 0.86 times the speed of the faster of NumPy and Numba, against 2.0. The minimum was 0.29-0.30, against 0.7. Release 0.3.0 had 0.49-0.53 and 0.07.

Each kernel, in three earlier runs at a load of 60 to 160, where the mean was 0.70-0.77:

| Kernel | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| `vecer_asian_pde` | 5.76-6.40 | 0.48-0.53 |
| `lookback_antithetic` | 1.80-1.88 | 1.71-1.85 |
| `withdrawal_guarantee` | 1.32-2.02 | 1.22-2.45 |
| `swaption_vega_buckets` | 0.78-1.03 | 0.68-0.99 |
| `tolling_agreement` | 0.74-1.02 | 0.73-0.75 |
| `caplet_stripping` | 0.73-0.90 | 0.14-0.38 |
| `employee_stock_options` | 0.34-0.35 | 0.18-0.25 |
| `liquidity_ladder` | 0.22-0.27 | 0.19-0.21 |
| `inflation_swap_book` | 0.19-0.30 | 0.20-0.29 |
| `repo_margin_calls` | 0.20-0.23 | 0.04-0.06 |

**Ten kernels are a small sample.** First results were 0.30 for the third set, 0.25-0.28 for the fourth and 0.87 for this one, and the fourth still had 0.34 on nearly the same code. So the rise is mostly the choice of kernels.
Only `repo_margin_calls` clearly gained from the work on the third and fourth sets; the other gains over 0.3.0 are older. The fourth set has no figure for 0.3.0, which lacks `expected-shortfall`.
