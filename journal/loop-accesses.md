# One pass over all accesses of a loop

## Problem

Four wrong answers, all regressions from 0.3.0, had one shape. The alias analysis was written for postponed stores. Stores that take effect at once came later, and each kind of read
had its own guard in its own file: a flag for list searches, a list of copied types, and a write set for lane calls. Each bug was a read that reached none of them.
A model tester's 33,000 random loops hit two of the causes 6 times, and the project's own never did.

## Design

Loads, postponed stores, accumulations, promotions, work vectors, claimed accesses, searches and copies are all an `Access`. After the last translation, `resolve_aliases` visits each pair of one type
in which one is postponed. The default for a pair is a check that its objects differ, and if neither is invariant the loop stays scalar. A copy also excludes the stores that take effect at once.

Two things stay outside that pass, because it could not decide them. The objects that a lane call reads are known only when it runs, so it is checked against the write set, which now derives from the same list.
The accesses to a lane's own objects keep their program order, through `add_read`. Every assumption of a translation is in one struct, and an attempt is repeated unless that is unchanged.

| Option | Verdict |
| --- | --- |
| Four local guards | Rejected. The next kind of access would need to find them all. |
| A postponed store takes an exclusive claim | Rejected on paper. It costs a hash lookup for each store, and covers only claims. |
| No claims or owned stores | Rejected. It would fix three of the four by giving up the loops over rows and closures. |
| **One list, one pass** | Chosen. |

The newer optimizations were read for the same mistakes, and have none. Store forwarding compares the loaded bits before it uses its slot. If-conversion speculates only arithmetic.
Search caching excludes each loop with a store or an uncached call.

## Tests

`random_aliasing.py` puts a store in an inner loop, and other loads, stores, copies and lane calls on objects of the same type around it. On the old code, 37 of 600 loops differ from the interpreter.
The first version chose three accesses independently, and found 1 in 600: a wrong answer needs three particular objects in particular roles.

After the fix, 35,000 such loops agreed with the interpreter. The tester's generator then ran 57,210 loops, of which about 22,000 were inside `gradient` and only 90 had over 16,384 iterations.
The aim was 200,000, for which the time did not suffice. They showed three older bugs of other kinds: [a wrong empty list](bug-nest-makes-wrong-empty-list.md),
[a stalled compiler](bug-nested-choices-stall-loop-compiler.md) and [a failed compilation](bug-dead-assignment-fails-to-compile.md). The new tests also pass with the loop compiler and the heap under AddressSanitizer.

## Cost

With `ALATE_LOOPS=eager`, the 299 decisions on 20 kernels of `bench/gradient/run.py` are the same, and so are the cost estimates outside `gradient`. The logs of the other three vary between runs of one executable.
The table has the least CPU time in ms of 7 alternating runs, and includes [the new derivative rules](batch-derivative-rules.md). The load average was about 50 on 32 cores, and an earlier series differed by up to 50% in single rows, in both directions.
The geometric means of after over before are 1.02 for valuations and 1.02 for gradients, and were 0.99 and 1.06 in that series.

| Kernel | Valuation before | After | Gradient before | After |
| --- | ---: | ---: | ---: | ---: |
| local_volatility_basket | 2.68 | 2.83 | 5.24 | 7.00 |
| autocallable | 13.84 | 9.51 | 11.21 | 10.34 |
| basket_monte_carlo | 2.79 | 2.77 | 16.62 | 16.89 |
| bond_cash_flows | 0.71 | 0.93 | 1.77 | 2.28 |
| bond_yield | 5.45 | 5.49 | 13.59 | 10.17 |
| cds_legs | 0.64 | 0.81 | 0.85 | 0.77 |
| copula_default | 6.51 | 5.45 | 10.33 | 10.09 |
| copula_recursion | 1.23 | 0.97 | 31.75 | 35.27 |
| crank_nicolson | 7.60 | 7.27 | 168.58 | 160.10 |
| curve_bootstrap | 0.51 | 0.38 | 3.72 | 3.44 |
| curve_interpolation | 0.87 | 0.88 | 12.17 | 9.97 |
| cva_exposure | 7.63 | 7.63 | 85.73 | 63.42 |
| ewma_covariance | 1.98 | 2.99 | 198.59 | 186.97 |
| explicit_pde | 3.81 | 4.64 | 94.78 | 99.87 |
| garch_likelihood | 1.65 | 1.66 | 8.18 | 8.86 |
| heston_fourier | 0.18 | 0.18 | 0.68 | 0.84 |
| heston_monte_carlo | 3.84 | 3.88 | 6.11 | 6.15 |
| mixed_book_var | 2.49 | 2.96 | 11.56 | 17.61 |
| parameter_greeks | 0.88 | 0.75 | 4.64 | 4.33 |
| regression_monte_carlo | 3.76 | 3.98 | 33.89 | 38.87 |
| sabr_calibration | 1.72 | 2.03 | 7.10 | 8.65 |
| sensitivity_var | 18.25 | 17.67 | 51.49 | 52.03 |
| stress_grid | 22.81 | 24.91 | 59.80 | 61.40 |
