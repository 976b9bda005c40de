# The loop compiler after the third set of held-out kernels

## Problem

[The third set](held-out-kernels-3.md) ran at 0.30 times the faster twin, and `regime_filter` was 3.3 times slower than in 0.3.0. **Four of its kernels guided this work, so they are no longer held out.**
To find causes that a further set might meet, a model also wrote 39 throwaway kernels (elimination, dynamic programs, filters, sparse products, trees) and 100 one-line idioms, and compared each with `ALATE_LOOPS=off`.
They had no twins.

Times are CPU ms per call, the best of 8 or 10 calls, on a shared Zen 4 at a load of 40 to 100. Two runs of one binary differ by up to 70%, so only large differences count.
The changes were made in three groups. Each row names the change that the kernel's log or IR points to; only the selects were also timed alone, with a switch.

## Failed speculation

| Cause | Change | Kernel | Before | After |
| --- | --- | --- | ---: | ---: |
| An abbreviated profile omitted the days whose density is a boxed float. Each further profile saw only a longer loop, counted that as growth, and compiled the same code. | A length is growth only for a variant with private memory. If an abbreviated profile shows nothing new after a failure, all floats may be boxed, until a profile shows another cause. | `regime_filter` | 3.6-5.3 | 0.6-1.2 |
| While a failing variant waited for its next profile, it ran a whole batch per sample and was charged nothing. | It pauses for 20 times the estimated loss. | Cholesky, calls 1 to 3 | 40, 63, 57 | 10, 4.2, 1.3 |
| `assq` on a new list speculated on the last profiled position, even if the profile had seen others. | It selects among the entries, and a choice between two records no longer copies them. | `clo_waterfall` | 12.6 | 3.3 |
| A nest vectorized an inner loop with gathers that its own site had timed as slower. | It asks that site. | A product of lists of lists (9 with loops off) | 19-23 | 6.4-10 |

A full profile would also have found the boxed floats, but its 3 million instructions need about eight calls of budget.

## Missing operations

| Change | Kernel | Before | After |
| --- | --- | ---: | ---: |
| Elements of bytevectors and of all numeric vectors | `interbank_clearing` | 31.6 | 3.7-6.2 |
| | A sparse matrix in s32vectors | 21.6 | 1.4-2.4 |
| | A histogram in an s32vector | 18.4 | 2.5-4.0 |
| The unprofiled path of `%join-reads` is pruned, so the read set of an assigned variable is a constant and its loop needs no head | `risk_parity` | 11.2 | 6.5-8.7 |
| A range of an existing vector is a private array, unless a lane call needs it | Extremes of sliding windows | 5.2-5.8 | 0.7-0.9 |
| The scalar cost of the loops inside built-in procedures is counted | Deviation of a window of 20, ns | 127 | 34 |
| Sums of fixnums are reduced in the body, with bounds on their terms | A count, ns per element | 1.7-2.5 | 0.7-0.9 |
| `log` with a base | ns per call | 61 | 10 |

A batch loads a narrow element as the unaligned word that ends with it, so `src/simd` needs no new instruction. A nest accesses only the element, because a wider load would miss store forwarding.
Batches still do not store into such vectors.

## Nests

| Change | Kernel | Before | After |
| --- | --- | ---: | ---: |
| Selects for cheap branches that go both ways | Kendall's tau | 7.3-8.7 | 5.2-5.6 |
| Store forwarding | Gauss-Seidel | 5.6-6.6 | 3.0-4.0 |
| | Dynamic time warping, on a vector of vectors | 14-15.5 | 7.2-12 |
| Store forwarding along a variable stride | `two_asset_adi` of the fourth set | 33-35 | 22-27 |
| No nest if library procedures with a shortcut take a quarter of its instructions | `matrix-transpose` of 2 x 2, relative to loops off | 4.1 | 0.9 |
| Short vectors of a fixed length are allocated inline, and `dot-product` and `mean` are unrolled | A 4 x 4 matrix times a vector, ns | 178 | 50 |

For store forwarding, an alias analysis would have had to prove that no other store reaches the word. Comparing the loaded float with the stored one is right by construction, and costs three instructions off the critical path.

## Wrong guesses

- That every unbiased branch should be a select. A running maximum with its index took twice as long, so it stays a branch. Selects gained nothing for a heap or a decision tree, which wait for loads.
- `rng-integer!` had kept any loop from becoming a nest. Once it did not, a bootstrap took twice as long, because the nest's estimate of 0.3 ns per element for `standard-deviation` was ten times too low.

## Older bugs

A nest first probes 5,000 instructions of an iteration. If the rest then had to wait for the budget, each retry probed again and spent it. `nelson_siegel_fit` was probed 405 times in 8 calls, and never profiled in full.

With UBSan, 1.6% of the runs of one random program overflowed a site's credit. A built-in procedure that requested a poll had raised the fuel, so its profiled work wrapped around to 2^64.
That changed only estimates, never a result.

## What remains

- `risk_parity` waits for the latency of its additions, whose order is fixed. Its twins call BLAS.
- `default_scorecard` spends a fifth of its time filling new vectors, which miss the L2 cache.
- A store into a vector makes a nest reload the rows of a vector of vectors. A separate alias class was estimated to gain 20%, and was not built.
- `vector-unfold` passes its seeds in a list, and takes 16 ns per element.
