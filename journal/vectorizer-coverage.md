# Why ordinary kernels stayed scalar

## Problem

The held-out kernels had a geometric mean of 0.72 against the faster of NumPy and Numba. The first guess was the quality of native code, which takes 2.6 to 3.5 times Numba's time.
But the profiles showed that most slow kernels have an outer loop over independent cases, which one unsupported construct kept scalar. A scalar tier can at best reach Numba; a batch
passes it. So the work went into those constructs. **All ten kernels guided it, so none is held out any longer.**

Times are ms per call on a shared Xeon at a load of 60 to 130. Most pairs ran at the same time on one CPU, since separate runs differ by 40%.

| Change | Kernel | Before | After |
| --- | --- | ---: | ---: |
| `last` and `drop` of a list of virtual pairs, `map` over any number of lists, and a recursion with over 1,000 instructions per level folded into loops | `rating_migration` | 93.1 | 5.6 |
| Additions to a shared vector in an inner loop, logged per lane | `cva_exposure` | 44.4 | 7.9 |
| `take`, `drop` and `make-list` on private lists | A binomial tree on lists | 24.4 | 2.0 |
| An index that is clamped by `min` or `max` counts as a boundary case | `swing_option` | 18.7 | 9.3 |
| Sums are reduced in the body, not in a tail that reloads them | `panjer_recursion` | 28.5 | 19.3 |
| One instruction decodes an immediate or boxed float; masks stay in mask registers | `explicit_pde` | 9.6 | 7.0 |
| `assq` of a constant key at its profiled position; short searches of a lane's list are peeled | The main job with snapshots | 22.2 ns | 18.9 ns |

The changes were not measured one by one: each row names the one that the kernel's log and profile point to.

Copying a translation's state took 30% of a long compilation, for atomic reference counts. With plain counts, the step budget could double and still end sooner.

## Idioms

Kernels find one gap at a time. 80 one-line idioms over lists and vectors of 20 elements, each inside a `map` over 4,000 cases, found more in one minute. In ns per case:

| Idiom | Change | Before | After |
| --- | --- | ---: | ---: |
| A path that `fold` conses onto `(list start)` | A growing list may start from a short one | 556 | 67 |
| `append-map` | A pass may push several elements, and the end of a short element stays a constant | 1,262 | 77 |
| `map` of `map` | An element may contain a private list, which is copied into it | 4,708-10,884 | 1,704 |
| `standard-deviation` | An intrinsic | 726 | 78 |
| `mean` of a list of 3 | Its virtual pairs are copied to a private list | 111 | 28 |
| `take-right`, `list-copy`, `(expt -1 k)` | Intrinsics | 351, 454, 1,366 | 52, 35, 122 |

The capacities of nested lists multiply, so the margin over a profiled length fell from 64 to 16 plus the length.
Still no faster than native code: a new vector of vectors, `sort`, a new hash table, `interpolate` on a new curve, `assv` with float keys, and bignum factorials.

## The second set

Its first result is in [held-out-kernels-2.md](held-out-kernels-2.md). **It has guided these changes too.**

| Change | Kernel | Before | After |
| --- | --- | ---: | ---: |
| A linear recursion is folded once its depth varies; each new depth had cost a compilation | `halton_asian` | 26.6 | 15-24 |
| Gathers and scatters for private memory in machine code, and one division for a quotient and its remainder | The same | | 12.7 |
| A selection without branches on the data | `rolling_var_backtest` | 14.0 | 5.5 |

`key_rate_durations` sometimes vectorizes its loop over 10 tenors, which takes 6 to 22 ms against 9 for the loop over bonds. Forcing a trial for such batches changed nothing; the cause is unknown.
`trade_slippage` waits for cache misses on its trades and entries.

## Result

The speed over that of the faster twin, as the best of two processes at a load of 110. The twins ran in the same minute.

| Kernels | Before | After | Minimum after | Target |
| --- | ---: | ---: | ---: | ---: |
| Both sets of `bench/pricing/held_out` | 1.16 | 1.60 | 0.09 | 2.0 |
| Eight others | 1.82 | 1.71 | 0.79 | 2.5 |

The loss on the eight is probably noise: with three longer runs, the two that had lost most were 3% faster than before.
The main job's blocks of 10 scenarios take 17 to 39 ns per valuation, against 19 to 49 before and a target of 10.

## Wrong guesses

- A nursery that fits the L2 cache. 512 KB, 1 MB and 4 MB took the same time. 16 MB helps kernels whose paths survive (31 to 20 ms, and 13.3 to 9.6), but was not adopted, for memory.
- List keys in the hash tables of a batch. They are supported, but `stress_grid` gains nothing: two sequential lookups of 19 ns dominate, and the cost model rightly keeps it scalar.
- That short blocks are bound by latency. A vector costs the same at 10 and 500 scenarios, so the gap is the 6 idle lanes of 16, and 10% for the current value.
  Lanes over positions and scenarios were estimated at 13.4 ns instead of 18.8 for options, for 600 lines, and at no gain for 25 scenarios. They were not built.

## What blocks the rest

- `saccr_exposure` and demonstrator 8 wait for hash lookups, which miss the branch predictor. Stored tables fix the hash function and the layout.
- `autocallable` draws a varying count of numbers from one generator, and then waits for the latency of scalar `exp`, whose bits are fixed.
- Demonstrator 6 needs vectors with unboxed elements.
