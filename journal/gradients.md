# Gradients of unchanged pricers

The target is a gradient within 4 valuations for a vectorizable pricer, and 8 for any other, with no cost to other code. [The internals](../docs/internals/gradients.md) describe the result.
Times are minimum CPU times on one worker of a shared machine at a load of 60 to 150, where runs differ by up to 50%.

## The representation of a differentiated number

| Option | Why not |
| --- | --- |
| A new immediate tag | A value and a node need 96 bits. An index into the tape would do, but each tag test of arithmetic would gain a case. |
| A boxed float with a flag | Each built-in procedure and each compiled path that accepts a float would silently drop the derivative. |
| **An object type that is no number** | Chosen. Each operation allocates 32 bytes, but unknown code raises, and no fast path changes. |

The cost is at the exit, where each survivor must become a plain float, in its canonical form. That takes a minor collection: **3.3 us for a gradient of one Black-Scholes call**, of which the arithmetic is a tenth.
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
