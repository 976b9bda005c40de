# Gradients of unchanged pricers

The target is a gradient within 4 valuations for a vectorizable pricer, and 8 for any other, with no cost to other code. [The internals](../docs/internals/gradients.md) describe the result.
Times are minimum CPU times on one worker of a shared machine at a load of 60 to 150, where runs differ by up to 50%.

## The representation of a differentiated number

| Option | Why not |
| --- | --- |
| A new immediate tag | A value and a node need 96 bits. An index into the tape would do, but each tag test of arithmetic would gain a case. |
| A boxed float with a flag | Each built-in procedure and each compiled path that accepts a float would silently drop the derivative. |
| **An object type that is no number** | Chosen. Each operation allocates 32 bytes, but unknown code raises, and no fast path changes. |

The cost is at the exit, where each survivor must become a plain float, in its canonical form. That takes a minor collection: **3.3 us for a gradient of one Black-Scholes call**, most of it in the collector.
A longer gradient, during which a collection has run, scans the whole heap once.

An f64vector cannot hold an object. A table beside it would need a test in each compiled load. Instead the vector changes its type, and its elements are NaNs that point into the tape. The change deoptimizes the callers once per vector.

## One tape entry for many lanes

A scalar edge takes about 5 ns to record and sweep, and much of that is page faults once the tape exceeds the pool of 64 MiB. A vectorized valuation takes about 0.2 ns per operation, so the scalar tape costs 25 to 40 valuations.
The bound for a batch is about 3: the valuation, its partial derivatives, and one multiply-add for each.

| Heston, 8,000 paths of 50 steps | ms | Valuations |
| --- | ---: | ---: |
| Valuation | 4.4-6.0 | 1 |
| Scalar tape, with arithmetic in built-in procedures | 177-475 | 40 or more |
| Batches of 32 lanes | 10.4-13.8 | 1.8-3.1 |
| Batches of 128 lanes | 8.9-12.4 | 1.5-2.4 |

- Generating the adjoint loop as code was rejected: it needs the reverse of divergent inner loops in the SIMD back end. A list of row operations is interpreted instead, at a few nanoseconds each, which 128 lanes amortize.
- The passes of a batch are swept before the next batch, so a simulation that adds its paths stores a few edges per batch, whatever its length.
- The lanes add their terms in another order than the scalar tape does. The last bits of a derivative therefore depend on when a loop was compiled. Keeping the order would serialize the sweep.

## Wrong guesses

- The log's second callback had no result, so the back end removed it. Only a loop with three invariant partial derivatives showed that. The finite difference of the benchmark found it.
- A lane that skips a branch keeps stale words, including nodes. A sweep therefore ignores each zero term.
- Scalar trials disarmed most differentiated loops, because they time the recording of scalar code, but not its sweep.
- A `case` without `else` merged a float with the unspecified value, which tagged it and lost the derivative. The unprofiled path now fails instead.
- One range of nodes per stored column, instead of one node per element, gained only 10% on trees. Flushing subnormal adjoints gained nothing. Neither was kept.

## Results

`bench/gradient/run.py` makes each float of a kernel's data an input, often thousands of them. The gradient's time includes the sweep of the kernel's definitions, and the exit's scan of the heap.

| Kernels | Median valuations | Within 4 | Within 8 | Worst |
| --- | ---: | ---: | ---: | --- |
| A basket, and the 20 of `bench/pricing` that have a derivative | 5.8 | 8 | 13 | `ewma_covariance`, 45 |
| The first ten of `held_out`, before any tuning | 4.6 | 5 | 6 | `kalman_hedge_ratio`, 27 |
| All 20 of `held_out`, afterwards | 4.8 | 9 | 15 | `swing_option`, 73 |
| Eight others, which are not in this repository | 14 | 2 | 4 | American puts on trees, 200-370 |

Most simulations that add up their paths meet the target: 1.5-3.0 for a basket with 45 inputs. `basket_monte_carlo`, whose paths are lists, takes 6-11.

## What stands in the way

- **A loop that overwrites an array misses the target by far.** Each stored element leaves 60 to 90 bytes (its node, its adjoint, and a node and a partial derivative for each operand) and takes about 50 ns. Its valuation
  stays in the first-level cache, at 0.2 to 5 ns. The 100 trees of 500 steps record 1.6 GB. Only recomputation can close that gap: keep the array at every k-th step of the outer loop, and run the steps between again during the sweep.
- A loop with thousands of passes per lane (`kalman_hedge_ratio`, `curve_interpolation`) sweeps its log from main memory. It needs the same recomputation, or the inner loop should be vectorized instead.
- No nest runs inside `gradient`, and an inner loop cannot add to an existing vector (`cva_exposure`). Scalar code records one edge per operand, where `ChainRule` could record one per leaf of a statement.
- Profiles are recorded twice, once for each site of a loop.

## The steps of a differentiated loop

Inside `gradient`, a loop has a second `LoopSite`, with its own profile and variants and no nest. It is translated as if each differentiated float were its value. Then:

1. `Activity` follows the loaded floats through the graph. A loop that uses one in any way that has no derivative stays scalar.
2. `BatchPlanner` divides the active nodes into statements, and `ChainRule` adds the nodes that compute their partial derivatives. The result is a `DerivativePlan`: a linear program on rows, with one adjoint per lane.
3. The body writes the partial derivatives of each pass of an inner loop to the thread's `PassLog`. It counts toward no memory limit, but a batch is abandoned at 256 MiB, and 32 MiB are retained.
4. `BatchRecorder` sweeps those passes at once, while they are in the cache. If the batch has at most three results, as a sum has, it sweeps all of it and leaves only edges. Otherwise it leaves a step.

A product of derivatives that is NaN counts as zero in a batch, because lanes compute the branches that they do not take. `LaneActivity` finds the results that depend on no input, which stay plain floats.
`Heap::remove_tape` collects the nursery and replaces each surviving differentiated value. It scans the whole heap only if a collection has run since the start. An edge of the tape takes 16 bytes.
