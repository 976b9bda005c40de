# Sums in the cluster

## The problem

A sum over a tree of machines has a grouping that depends on placement and timing, but `parallel-sum` must always give the same bits.
A relay must merge parts without a heap.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A fixed tree over task indexes | A machine's tasks are not consecutive, so it could merge almost nothing. |
| A fixed-point accumulator over the whole exponent range | About 270 bytes per element. |
| Binned summation, with four 32-bit digits | About 20 bytes per element on the wire, a shift by exponent for each, and a result that is reproducible but has no simple definition. |
| Layers of TwoSum errors, with GMP for ratios and terms above 2^900 | Chosen. The result is the correctly rounded sum, which tests check against exact arithmetic. The loop has no branch. |

One term takes 8 bytes per element, and a typical partial sum at most 16.1. Terms of very different magnitudes add layers, which are sparse on the wire.
Overflow would make the layers depend on order, which is why large terms and infinities are kept apart.

In a profile of 640 f64vectors of 1,000 elements, on a loaded machine, the addition took 1.1 ns per element. The two range checks took 2.0 ns together, because
their early exits prevented vectorization. They now subtract bit patterns; that was not measured again.

## Keys

`equal?` keys can have different encodings, through shared structure. A canonical encoding is unnecessary: a relay merges equal bytes, and the caller, which
has a heap, merges the rest. A key with dependencies, such as a box, makes its whole result travel unmerged. A custom equivalence runs in Scheme afterwards, in
key order, so such keys may be rounded twice, but always in the same way.

## Captures of many tasks

Sending the inputs once matters as much. 500 `async` thunks that each captured an index and a book of 38 KB sent 5.2-5.6 MB, because the index was in the book's
segment; above 64 KB the book was already moved to its own. Lowering that threshold would cost a major collection and a copy-on-write for small data. Splitting the frozen
copy sends 88 KB, and nested maps over a part of a dataset went from 927 KB to 35 KB. The first version lost the variable's name in the read-only error, and equal contents
would have shared one name, so the name is now part of the segment.

Four workers that called `dataset-ref` in a loop took 328-356 ms for 400,000 calls under the node lock, and 47-66 ms with a weak cache per thread.
