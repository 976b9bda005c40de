# A third set of held-out kernels

**The first result misses both targets. The geometric mean is 0.30 times the speed of the faster twin, against 2.0, and the minimum is 0.06, against 0.7.**
Two of the ten kernels reach 0.7, and one reaches 2.0. Release 0.3.0 has 0.33 and 0.06, so this set shows no gain over it.

## Method

The vectorizer was tuned on the earlier kernels, so they no longer predict the speed of a new program. I am a model, not a practising quant. I wrote ten
kernels from the user manual, the driver and the names of the existing kernels, without reading the compiler, the journal or those kernels' code.
I had seen a summary of the second set's result, which named its four weakest cases.

| Kernel | Problem | Style |
| --- | --- | --- |
| `libor_market_model` | A swaption by Monte Carlo | A port from C, with overwritten f64vectors |
| `density_bandwidth` | Cross-validation of a kernel density | A paper's formula, with a summation macro |
| `regime_filter` | Hamilton's filter | Short lists, `map` and `apply` |
| `fama_macbeth` | Cross-sectional regressions | Library calls, as in R |
| `default_scorecard` | Logistic regression | Whole-array operations, as in NumPy |
| `fifo_lot_matching` | Realized profit by holding period | Immutable records in functional queues |
| `risk_parity` | Coordinate descent | Fortran's `do` loops over a vector of vectors |
| `clo_waterfall` | A priority of payments | Rules as data, interpreted with `match` |
| `interbank_clearing` | Eisenberg-Noe contagion | Typed edge arrays and a fixed-point combinator |
| `brinson_attribution` | Performance attribution | Tables, aggregates and a join, as in pandas |

Before timing any twin, I timed Alate once and changed three sizes to fit 5-50 ms: `regime_filter` from 2,500 days (4 ms) to 5,000, `interbank_clearing` from
1,000 banks and 20,000 loans (130 ms) to 300 and 5,000, and `default_scorecard` from 20,000 obligors (62 ms) to 10,000. The last may favor Alate, since half
the size took a fifth of the time. After the answers agreed, to 1e-9, no kernel, twin or size changed.

The command was `OPENBLAS_NUM_THREADS=1 python bench/pricing/held_out/run.py ALATE ALATE_0.3.0 --only NAME`, three kernels at a time. `ALATE` was a development
build from about the commit "Vectorize statistics and conversions of short lists". The twins used conda-forge's NumPy 2.5.4, SciPy 1.18.1 and Numba 0.68.0 with
OpenBLAS 0.3.34, in a new environment, so their builds may differ from those of the earlier sets. **The load average was 122-138 on 32 Xeon cores**, and runs of one
configuration differ by up to 70%.

## The first result

Times are CPU milliseconds. Each of the three runs is the best of calls 2 to 8. Ratios are speeds, from the best runs, so higher is better.

| Kernel | Alate | Loops off | 0.3.0 | NumPy | Numba | Ratio to the faster twin | 0.3.0's ratio | First call: loops off / Alate |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `libor_market_model` | 7.09, 8.65, 8.90 | 34.14, 51.29, 53.96 | 9.17, 9.04, 8.59 | 24.89, 26.14, 26.70 | 36.28, 37.32, 39.04 | **3.51** | 2.90 | 56.2 / 20.6 = 2.72 |
| `density_bandwidth` | 11.58, 9.26, 11.17 | 64.42, 67.20, 61.32 | 9.41, 9.30, 10.61 | 8.52, 8.33, 8.91 | 23.58, 17.61, 19.75 | **0.90** | 0.90 | 66.8 / 21.9 = 3.04 |
| `regime_filter` | 5.18, 5.47, 5.50 | 30.52, 25.33, 29.33 | 1.66, 1.59, 1.60 | 52.89, 61.73, 62.10 | 3.36, 3.44, 3.50 | **0.65** | 2.11 | 25.6 / 29.3 = 0.87 |
| `fama_macbeth`† | 17.49, 17.87, 15.66 | 18.43, 19.37, 19.96 | 22.28, 21.11, 19.73 | 9.94, 9.50, 9.62 | 7.28, 7.53, 7.24 | **0.46** | 0.37 | 23.1 / 28.5 = 0.81 |
| `default_scorecard` | 11.68, 11.39, 11.93 | 29.88, 34.90, 30.22 | 11.74, 12.07, 12.06 | 4.39, 4.38, 4.88 | 7.74, 7.18, 5.65 | **0.39** | 0.37 | 37.1 / 27.0 = 1.37 |
| `fifo_lot_matching` | 11.33, 8.65, 8.13 | 9.97, 7.66, 9.98 | 9.68, 12.14, 11.01 | 18.45, 18.16, 17.12 | 2.65, 2.91, 2.68 | **0.33** | 0.27 | 12.5 / 18.8 = 0.66 |
| `risk_parity` | 22.21, 22.06, 21.56 | 90.43, 90.23, 94.66 | 26.51, 26.00, 26.29 | 78.17, 78.26, 77.11 | 2.79, 3.11, 3.14 | **0.13** | 0.11 | 98.4 / 53.4 = 1.84 |
| `clo_waterfall` | 16.29, 16.58, 15.45 | 15.63, 17.24, 18.92 | 10.02, 10.46, 16.90 | 3.80, 3.49, 4.19 | 1.59, 1.87, 1.53 | **0.10** | 0.15 | 24.4 / 48.6 = 0.50 |
| `interbank_clearing` | 35.12, 25.39, 34.18 | 24.08, 22.71, 23.27 | 33.47, 26.16, 26.55 | 4.42, 4.96, 4.72 | 1.74, 1.77, 1.67 | **0.07** | 0.06 | 33.4 / 55.3 = 0.60 |
| `brinson_attribution` | 7.00, 6.50, 8.33 | 5.92, 8.67, 6.23 | 5.34, 6.88, 7.76 | 0.61, 0.89, 0.88 | 0.39, 0.36, 0.42 | **0.06** | 0.07 | 8.2 / 11.6 = 0.71 |
| Geometric mean | | | | | | **0.30** (target 2.0) | 0.33 | 1.08 |
| Minimum | | | | | | **0.06** (target 0.7) | 0.06 | 0.50 |

† The command raised before it printed a time, as the next section explains. This row is from two further commands, in which each executable was its own
baseline; the twins' times are from the first. The geometric mean of the other nine is 0.28.

## One result differs from 0.3.0's

All ten results have the same bits with and without loops, and nine have 0.3.0's. `fama_macbeth` differs from 0.3.0 by up to 1.6e-15, relatively. On random inputs,
`mean` and `standard-deviation` match 0.3.0 and `least-squares` does not:

```scheme
(least-squares '((1 0.1) (1 0.7) (1 1.3) (1 2.9)) '(0.3 1.1 1.7 4.3))
;; The intercept is 0.05977011494252871, and 0.05977011494252826 in 0.3.0.
```

The changelog, which I searched afterward, announces that change. I left the driver's comparison exact, so with 0.3.0 as the baseline it raises at this kernel,
also in a run without `--only`.

## Observations

I did not profile, so these name no cause in the compiler.

- `regime_filter` takes 3.3 times as long as in 0.3.0, in all three runs. Its first call is faster: 29 ms against 71. Two of three runs of `clo_waterfall` were
  also faster in 0.3.0, by about 1.5 times.
- `interbank_clearing` is slower with loops than without. `fifo_lot_matching`, `clo_waterfall` and `brinson_attribution` gain nothing from them, and these four
  have the slowest first calls beside loops off.
- The two best ratios are those of kernels with an `exp` in the innermost loop, which Numba calls once per element.
- The twins use their languages' usual data structures, which explains part of the lowest ratios. Those of `brinson_attribution` index arrays by the integer keys, where
  Alate's tables accept any key; pandas was not measured. Those of `clo_waterfall` encode the rules as integers. Those of `risk_parity` and `default_scorecard` call BLAS,
  which may reorder a sum.
