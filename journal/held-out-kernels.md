# Held-out kernels: the first result

## Problem and method

The compiler was tuned on the kernels of `bench/pricing`, so they overstate its speed on a user's
code. A model wrote ten new kernels in `bench/pricing/held_out`, with their NumPy and Numba twins. It
read the manual, the existing kernels' names and the driver, but neither the compiler nor those kernels.
One model imitated ten styles; no quant wrote them. No kernel, twin or size changed after the first run,
apart from two line breaks.

    OPENBLAS_NUM_THREADS=1 python bench/pricing/held_out/run.py ALATE BASELINE [--profile]

The executable was a build of ba58275d, against release 0.3.0, NumPy 2.5.4 and Numba 0.68.0. Each
configuration ran three times, alternately, on one thread. A run is the least CPU time of calls 2 to 8
in one process, background compilation included. The 32-core Xeon had a load of 50 to 70, and four
kernels were measured at a time.

## First result

Times are in ms: the range of the three runs for Alate, and otherwise the best. "Ratio" is the faster
twin's time over Alate's best. The last columns divide the first call by that with `ALATE_LOOPS=off`.

| Kernel | Alate | Loops off | 0.3.0 | NumPy | Numba | Ratio | Ratio of 0.3.0 | First call, CPU | First call, elapsed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| hedging_backtest | 6.4-6.5 | 69.9 | 6.0 | 25.5 | 22.9 | 3.59 | 3.79 | 0.25 | 0.18 |
| mortgage_prepayment | 8.6-9.8 | 47.5 | 8.7 | 27.6 | 26.7 | 3.10 | 3.06 | 0.71 | 0.93 |
| merton_jump_series | 6.6-6.8 | 20.4 | 23.5 | 12.1 | 9.1 | 1.39 | 0.39 | 0.92 | 0.66 |
| spread_quadrature | 26.8-28.9 | 26.5 | 24.1 | 27.6 | 26.1 | 0.97 | 1.08 | 1.36 | 1.31 |
| kalman_hedge_ratio | 18.3-19.1 | 18.7 | 8.9 | 50.3 | 17.1 | 0.93 | 1.93 | 0.75 | 0.66 |
| swing_option | 17.2-18.9 | 89.6 | 41.6 | 35.1 | 14.1 | 0.82 | 0.34 | 0.29 | 0.24 |
| panjer_recursion | 27.4-33.0 | 39.4 | 24.3 | 39.0 | 11.8 | 0.43 | 0.49 | 0.77 | 0.82 |
| target_redemption | 34.0-36.5 | 50.6 | 27.8 | 63.1 | 11.2 | 0.33 | 0.40 | 0.85 | 0.91 |
| rating_migration | 52.2-82.9 | 29.9 | 43.2 | 18.5 | 12.9 | 0.25 | 0.30 | 1.80 | 1.71 |
| saccr_exposure | 22.9-30.4 | 23.1 | 23.3 | 2.1 | 2.2 | 0.09 | 0.09 | 1.18 | 0.87 |

**Both targets are missed: the geometric mean is 0.72 (target 2.0), and the minimum is 0.09 (target
0.7), with four kernels below 0.7.** Alate's worst runs give 0.63, and 0.3.0 has 0.67. A repeat gave 0.78
and 0.06, and 0.63 for 0.3.0. So the gain over 0.3.0 is in two kernels, `merton_jump_series` (3.6 times) and
`swing_option` (2.4 times); the other eight are level or slower in the first result.

Three first calls exceed the target of 1.1 in CPU time, and two in elapsed time, which is unreliable
at this load. The first call hides compilation that continues during the second.

Every call of every kernel has the same bits by default, with `ALATE_LOOPS=off` and in 0.3.0. Each twin
agrees within 1e-9, relatively.

## The reasons that `profile` prints

| Kernel | Style | Line and reason |
| --- | --- | --- |
| saccr_exposure | Association lists, nested hash tables | 38: "it calls %hash-table-set!"; the final fold: "it was no faster in batches" |
| rating_migration | `map` over lists of 7 or 8 | 19, 26, 31: "it was no faster in batches"; 15, 23, 26: "it has too little work that is independent of the previous iteration" |
| target_redemption | Closures, list paths, one generator, early exit | 16, 35: "it has too little work that is independent of the previous iteration"; 8: "it was no faster in batches" |
| panjer_recursion | A convolution of f64vectors | 13: "it has an inner loop that reads what the loop stores"; 14: "it was no faster in batches"; 20: "it has iterations that are too long" |
| swing_option | Nested `do` over a lattice | 31: "it has an inner loop that stores into existing objects"; 35: "it has inner loops that store into memory faster by themselves"; 32, 36: "it was no faster in batches" |
| kalman_hedge_ratio | Assigned variables, `vector-for-each` | 39: "it is entered with changing types or procedures, or with overlapping vectors" |
| spread_quadrature | Tree recursion over a closure | 48: "it makes a call that cannot be inlined" |

## Observations

- `rating_migration` is 1.7 times **slower** than with `ALATE_LOOPS=off` (2.5 in the repeat; 1.4 in 0.3.0),
  although the profile says that its loops stayed scalar.
- `kalman_hedge_ratio` looked like a regression of peak speed, but it is one of warm-up. Of ten processes with
  16 calls, seven took 18 ms until about call 12 and then 7 ms, two were fast from call 3, and one never was. 0.3.0
  took 10 ms from call 2 or 3 in nine of ten. The repeat caught the fast state (3.57), which explains its higher mean.
- `panjer_recursion` takes 2.2 ns per term, where Numba's loop, without `fastmath`, takes 0.95.
- The twins of `saccr_exposure` receive columns with integer codes, as is usual in NumPy, while the kernel hashes
  strings and searches association lists. Without it, the geometric mean is 0.90.
- The twins are idiomatic, not literal: those of `merton_jump_series` update the Poisson weight where the kernel
  calls `factorial`, and Numba's `target_redemption` reuses one path buffer where the kernel keeps all paths.

Once the compiler is tuned on these kernels, they are no longer held out, and the next measurement needs a new set.
That now applies to `rating_migration` and `kalman_hedge_ratio`: see [translation-budget.md](translation-budget.md).
