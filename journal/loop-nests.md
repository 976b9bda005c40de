# Compiling loop nests

## Problem

After [loop-compiler.md](loop-compiler.md), the slowest kernels updated arrays in place in short inner loops, or had a recurrence. Of 26 new kernels
in such styles (stencils, elimination, Thomas, PSOR, work vectors), most ran at 0.1 to 0.4 of Numba. The native tier hoists nothing, and a batch took about 150 ns
for a row of 60 elements, half of it in entering and leaving.

Times are in ms, the least of 3 to 5 processes of 7 calls, on a shared Zen 5 virtual machine at a load of 10 to 60. The slowest process was up to twice as slow,
so only large differences count. The new kernels and their twins were throwaway code, and their results were compared with the previous build, not with the twins.

## Options

1. **A cheaper entry:** native code calls the batch directly. Estimated at 50 ns per row. It does nothing for recurrences or for loops of under 20 iterations. Not built.
2. **Direct stores with an undo log,** and a rerun after a failure. Masked scalar code has no real branches, and the log costs as much as a short loop. Not built.
3. **Basic blocks with snapshots,** sharing the profile, the intrinsics and the scalar instruction selection. Built. Inner loops are vectorized by running the
   existing translator on the nest's state, so there is no second vectorizer. AsmJit's register allocator was not tried: it does not know the profile's frequencies.

A batch follows the *first scalar iteration* of its loop. That iteration makes the type checks, turns an exact 0 into a float, handles a grid's first
boundary and skips the setup of an empty loop, and the scalar cost is known when the decision is made.

## What each step gained

| Step | Kernel | Before | After | Numba |
| --- | --- | --- | --- | --- |
| Nests | delta_gamma | 2.5 | 1.7 | 1.6 |
| | Gaussian elimination | 7.1 | 1.5 | 1.3 |
| | Cholesky on generic vectors | 12.9 | 5.7 | 1.8 |
| | ewma_covariance | 7.7 | 4.0 | 1.5 |
| | Heat equation, rows of 62 | 17 | 6.0 | 1.2 |
| Combining the inequalities of the limit (110 instructions for a stencil before) | The same | 6.0 | 3.8 | |
| | ewma_covariance | 4.0 | 2.1 | |
| An inner index as its origin plus a uniform phi | Rolling deviation | 5.1 | 3.0 | 0.44 |
| Private copies of a work vector | LIBOR market model | 21 | 5.3 | 13 |
| | Correlated basket | 18 | 5.9 | 4.9 |
| | Loss recursion | 4.7 | 1.3 | 1.2 |
| Aligning new arrays | american_tree | 3.9 | 3.1 | 1.4-2.4 |
| Boundary cases as checks, with the correction of the costs below | Explicit PDE with `cond` on the index | 4.5 | 1.9 | 1.6 |

Descending accesses and one tag check per region were not measured alone.

Twelve further kernels were written after the first nests and run once before any change: 1.46 times Numba by the geometric mean, against 1.12 without nests.
Over all 62 kernels, including `bench/pricing`, the mean went from 0.79 to 1.16. Python was timed once, at another load.

## Failures and wrong guesses

- The frequencies of an inner batch were at first relative to the nest, so its cost was too high by its iteration count. sabr_calibration then ran
  five times slower in about half of its runs. A batch with inner loops now also exits when it makes no progress, because the scalar path would hide its failures.
- Aligning a store by up to seven scalar iterations lost more than it gained at 250 elements, and gained a third at 1,000. It is kept for long loops only.
- In an assembly copy of the tree's loop, folding the loads, a masked maximum instead of `vfixupimmpd` and a 64-byte loop head seemed to gain up to 30%.
  In the product, with a pinned tail mask too, the medians of 45 runs were 2.99 against 2.87. Dropped.
- A nest was preferred to batches that were estimated up to 1.5 times faster, because the private arrays of 32 lanes exceed the L1 cache. For arrays of 126
  elements that doubled the time. The preference now needs inner loops of 150 iterations.
- Nests of integer and list loops cost `queens` 4 ms and gained nothing measurable. A nest now needs float arithmetic.
- Outer loops were never sampled if their inner batches used all the fuel, because the interpreter polled first.
- The differential test found two faults before they were committed: cold code that referred to a temporary, and an invalid register that passed `isGp`.
- A new random program took 3 s to translate, also in the previous build: a test of a value that many branches had merged visited each path. The visits are now limited.

## What remains

- american_tree spends two thirds of its time in the vector loop, which is near the same loop in assembly. About 22 ns per level is fixed: the scalar
  iteration, the limit, two calls and the masked tail. Emitting the lane loop into the nest would remove perhaps half. Its first six calls also spend 0.8 ms
  each, probably on the first touch of the nursery's pages.
- bumped_greeks spends over 40% of its samples in the collector, `reverse` and the kernel, because its 4.8 MB of results exceed the nursery.
- Loops of 4 to 8 iterations are not unrolled (4 x 4 normal equations: 0.16 of Numba), and `map` over short lists allocates (0.08).
- A loop that updates a hash table is neither vectorized nor a nest.
- A nest's speed is estimated, never measured against the native tier. Compiling one takes 1 to 7 ms, which a 40 ms program such as `record_fold` does not earn back.

## Current rules and thresholds

A nest also replaces a vectorized loop if it is estimated to be faster.
