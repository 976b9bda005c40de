# A fourth set of held-out kernels

**The first result misses both targets. The geometric mean is 0.25 to 0.28 times the speed of the faster of NumPy and Numba, against 2.0, and the minimum is 0.03, against 0.7.**
The sorted ratios were 0.03, 0.09, 0.14, 0.14, 0.17, 0.25, 0.33, 1.13, 1.20 and 2.68. A model wrote the ten kernels from the manual (`run.py --set 4`).
**They guided the changes below, so they are no longer held out.** No kernel was edited.

## Causes

The figures are from a second run before any change: CPU ms per call, the best of three runs, on a shared AMD EPYC at a load of about 90. The last five kernels had only `(profile ...)`.

| Kernel | Alate | Loops off | Faster twin | Ratio | Cause |
| --- | ---: | ---: | ---: | ---: | --- |
| `callable_bond_lattice` | 110 | 101 | 3.3 | 0.03 | The collector interleaved the lattice's 360 lists, and one load took 43% of the time with loops off. Each of 9.6 million nodes allocates two pairs. Batches of the loop over bonds are 1.7 times slower than scalar code. |
| `expected_credit_loss` | 33 | 15 | 2.9 | 0.09 | Batches are 2.4 times slower than scalar code, probably because lanes wait for the longest horizon. The loop kept them for five to eight calls. |
| `fx_forward_book` | 31 | 29 | 3.0 | 0.10 | Each lane calls another closure, so the checks of its callees are gathers. `assq` is a callback per lane (14%). |
| `nelson_siegel_fit` | 40 | 33 | 5.3 | 0.13 | 15,000 small `least-squares` calls take over half of the time. In early calls, the profiler takes 12%. |
| `two_asset_adi` | 41 | 80 | 5.3 | 0.13 | Each line's recurrence waits for its latency. The loop over lines stays scalar, because its inner loops store into one shared vector. |
| `portfolio_insurance` | 13 | 40 | 3.7 | 0.29 | Each lane gathers from its own list. |
| `convertible_bond` | 10 | 94 | 3.4 | 0.33 | Not established. |
| `range_accrual_note` | 5.8 | 13 | 5.3 | 0.91 | Not examined. |
| `shortfall_allocation` | 9.7 | 21 | 11 | 1.17 | Filling new vectors ([nursery-size.md](nursery-size.md)). |
| `local_volatility_cliquet` | 4.6 | 20 | 12 | 2.60 | |

## Changes

Runs of one binary differ by up to 2.7 times. The figures are the minimum, median and maximum of 9 or 15 runs in random order, each the best of calls 2 to 8.

### Consecutive pairs

After the collector copies a pair, it copies up to 128 pairs that follow it. Their cdrs keep the old addresses until the scan reaches them, because a major collection cannot tell a new address from an old one.
[An earlier attempt](nursery-size.md) was dropped for lack of a program that gained much.

| Kernel | Before | After |
| --- | --- | --- |
| `callable_bond_lattice`, three series | 96, 171, 237; 84, 122, 233; 85, 148, 195 | 80, 102, 151; 67, 101, 150; 67, 76, 149 |
| `saccr_exposure`, two series | 17, 22, 26; 13, 16, 34 | 11, 18, 20; 11, 13, 23 |
| `portfolio_insurance`, three series | 16, 20, 23; 9, 14, 17; 9, 17, 22 | 16, 19, 28; 14, 18, 26; 10, 17, 24 |
| `fx_forward_book` | 33, 39, 50 | 33, 41, 47 |

`portfolio_insurance` probably loses, since interleaved lists suit lanes that each walk one. With limits of 7 and 31 pairs, the median of `callable_bond_lattice` was 119 and 78, against 76.
In medians of five runs, building and keeping a binary tree of pairs takes 20% longer (743 to 888 ms), a long list 21% less, a list of short lists 27% less, and a vector of pairs the same.

### `iota` with an integer step

It used generic arithmetic, at 16 ns per element, and now takes 1.5.

### Trials

A trial compares a batch with scalar iterations, and a loop returns to scalar code after six or seven losses. One gain cleared the count of losses, and could delay the next trial by 1,000 batches.
In `expected_credit_loss`, whose trials usually showed a speedup of 0.4, one gain came from another variant of `vector-map`, and others were outliers, of up to 9.9. Now a gain cancels one loss, and a new variant has a trial at once.

| `expected_credit_loss` | Before | After |
| --- | --- | --- |
| 9 runs | 24, 31, 40 | 18, 23, 26 |
| 5 runs | 26, 30, 37 | 16, 18, 51 |
| 17 runs | 15, 38, 52 | 15, 30, 48 |

In five runs of the other 39 kernels, medians moved both ways by up to 39%. Seven of the slower kernels had 17 more runs, and were then between 15% faster and 13% slower.

## The last result

One run compares these changes and the vectorizer's other new commits with the first binary, at a load of over 100. The geometric mean is 0.34 against 0.31, which is within the noise, and **both targets remain missed**.

| Kernel | First binary, ms | Ratio | Last binary, ms | Ratio |
| --- | --- | ---: | --- | ---: |
| `callable_bond_lattice` | 79, 85, 107 | 0.05 | 86, 92, 78 | 0.05 |
| `fx_forward_book` | 49, 44, 35 | 0.08 | 33, 28, 30 | 0.10 |
| `expected_credit_loss` | 31, 18, 29 | 0.14 | 18, 15, 21 | 0.17 |
| `nelson_siegel_fit` | 47, 62, 41 | 0.14 | 44, 37, 32 | 0.17 |
| `two_asset_adi` | 39, 39, 40 | 0.18 | 23, 32, 22 | 0.31 |
| `convertible_bond` | 13, 14, 10 | 0.34 | 20, 10, 13 | 0.35 |
| `portfolio_insurance` | 10, 24, 9.6 | 0.36 | 17, 20, 15 | 0.22 |
| `range_accrual_note` | 6.3, 5.3, 6.5 | 1.16 | 6.7, 8.4, 6.0 | 1.01 |
| `local_volatility_cliquet` | 5.5, 7.8, 5.7 | 2.07 | 6.2, 4.3, 4.4 | 2.65 |
| `shortfall_allocation` | 11, 4.6, 6.8 | 2.28 | 11, 5.4, 8.2 | 1.96 |

## Tried and dropped

| Attempt | Result |
| --- | --- |
| A specialized primitive for loads at varying indexes of private memory | Its share of `callable_bond_lattice` fell from 22% to 15%, but the median only from 102 to 100 ms. |
| Predicting that the pairs of a list are equidistant, so that a branch replaces the latency of each `cdr` | Per element, `reverse` took 1.1 ns instead of 1.5, `length` 0.7 instead of 1.2, and `mean` the same. With a specialized `ObjectBlock::fill_field`, the median of `callable_bond_lattice` was 95 instead of 100, which is within the noise, and two other kernels did not gain. |

A wrong guess was that one slow library procedure would explain a kernel. Of 52 list and vector idioms, only `iota` had a contained cause; most take one to three times the latency of a `cdr` per element.
