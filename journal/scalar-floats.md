# Scalar floating-point code

## Problem

Code that is not vectorized should run as fast as Numba's. Times are from a shared Xeon at a load of 30 to 95 on 32 cores, where one binary varies by 2x. Binaries were
therefore compared by running them together on one CPU, as in [scalar-regressions.md](scalar-regressions.md). Numba ran at another time, so its ratios are rough.

## Where the native tier stands

With `ALATE_LOOPS=off`, 30 pricing kernels took 2.6 to 3.5 times as long as in Numba, which vectorizes several of them. With the loop compiler they take 0.6 to 0.8.
Programs that no compiler vectorizes, in ms:

| Program | Numba | Native tier | With nests |
| --- | --- | --- | --- |
| Bisection of Black-Scholes | 5.0 | 4.6 | 2.3 |
| Runge-Kutta steps with multiple values | 3.6 | 11.9 | 3.5 |
| A Kalman filter in a record | 5.5 | 8.2 | 7.1 |
| A recursive binomial tree | 7.9 | 11.7 | 11.1 |
| Adaptive Simpson, with 9 arguments | 1.5 | 3.3 | 3.2 |
| A moving variance in a closure's variables | 3.4 | 17.4 | 7.8 |

Loops with their state in variables run at the latency of their recurrence in either tier. What remains is tagging. A float that is live across a call costs 9 instructions to store and 6 to
reload, because the collector must be able to read every frame; raw doubles there need stack maps in the collector, in migration and in continuations. A float in a record or a
captured variable pays the same on each access, about 15 cycles of latency.

## Math functions: no headroom

They take a third to a half of a scalar pricer. Nanoseconds per call, the least of 501 passes:

| | Independent calls | The same with AVX and FMA | glibc | Dependent calls | AVX and FMA | glibc |
| --- | --- | --- | --- | --- | --- | --- |
| `exp` | 3.7 | 3.6 | 5.0 | 21.9 | 21.5 | 16.6 |
| `log` | 7.5 | 7.1 | 6.4 | 23.6 | 24.8 | 19.7 |
| `normal-cdf` (`erfc`) | 7.2 | 7.0 | 6.4 | 24.8 | 25.0 | 20.7 |
| `pow` | 17.7 | 18.8 | 14.4 | 45.8 | 46.1 | 38.9 |

FMA may replace only the exact products, or the bits would depend on the CPU. That gains nothing, and was not kept.

## Ordinary operations that called C++

A sweep of 66 expressions found these. Nanoseconds per iteration of a loop that takes 1.6 by itself:

| Expression | Before | After |
| --- | --- | --- |
| `(sqrt 252)`, `(log (+ i 1))` | 20, 13 | 2.5, 8.0 |
| `(/ x)`, `(< 0.1 x 0.9)`, `(nan? x)` | 15, 24, 7.5 | 2.1, 3.3, 1.8 |
| `floor-quotient`, `floor/` | 15, 30 | 4.8, 8.2 |
| `assq`, `list-ref`, `length` of 4 or 5 elements | 15, 15, 15 | 5.4, 3.6, 4.0 |
| `map` over 5 elements, through an inline `reverse` | 40 | 19 |
| `(make-f64vector 4 x)`, `(f64vector x x x)` | 19, 19 | 4.9, 2.0 |
| `dot-product` of two short lists | 62 | 31 |

On whole kernels in the native tier that is 3% by the geometric mean, 20% for one with association lists, and 46% for a loop of lookups.

## Four slow programs

| Program | Cause | Change | Before | After | Hand-written twin |
| --- | --- | --- | --- | --- | --- |
| 5,000 x 3 lists times a list | Each row became a vector and then an f64vector | Short rows stay lists, and one call multiplies many | 28 ms | 7.1 | 3-4 |
| Floats of 1e-200 in a vector | The batch stored 0.0 in each slot before its box, so the write barrier remembered every store again | A masked store, and one loop for the boxes (88 to 59 alone) | 88 | 32 | 0.6 |
| `hash-table-update!/default` with a list key | Two probes, and calls for each element | Inline hashing of short lists; the store tries the entry that was last found | 36 | 32 | 7-11 |
| `write-csv`, 200,000 x 6 | UTF-8 to UTF-32 and back, the printer for each cell, 68 currency marks for each ticker | Bytes throughout, `fmt` for floats, a cache of labels | 385-435 | 102-133 | Polars, one thread: 63 |

- The call sites of library procedures are part of the stored format. So `matrix-multiply` cannot return early, and still makes four passes, and an update cannot hold its entry in a variable.
- Tiny floats are now as fast as in the native tier. Half of their time is four gathers per vector to read boxes. The twin's speed needs vectors with unboxed elements, which every
  reader of a vector's slots would have to know.
- One lookup of a list is a chain of five multiplications, three loads from the L2 cache, and a bucket whose length mispredicts. The twin's dense fixnums never collide. The hash
  cannot change, because stored tables hold it. Removing the second probe took the store from 12% of the time to 6%.

## A wrong guess

A loop over a local record type took three times as long as with a top-level type. The suspect was the test for qualified types, which now lies out of line, and the
repeated test of the type object. Neither moved the ratio: in the native tier it was already 1. Both loops were vectorized, and the local type's batch was the slow part. The ratio
fell from 3.2 to 1.1-1.8 with the vectorizer's changes to virtual objects; which of them did it was not isolated.
