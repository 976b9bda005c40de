# Reads of shared cells without a round trip

This design was removed, because it served stale reads: see [the bug](bug-migration-causes-stale-cell-read.md).

## The problem

A library that exports a setter makes its variable a cell. A Monte Carlo task that read it once per path took 1.087 s in place of
0.039 s (27.6 times), on one machine. The only help was a notice on the console.

## Options

| Option | Result |
| --- | --- |
| Leases, or invalidation by the writer | Not built. A writer waits for a clock or a timeout when a reader is cut off. |
| Speculate, validate before each result or effect, and rerun on a change | Not built. It needs a hook in the attempt protocol, a rerun cannot take a term out of a merged sum, and speculation must end at the first output or `async`. |
| Move the reads back in time | Chosen. Nobody can tell when the steps between two interactions ran, so their reads all take effect at the first. A task that only computes ran "at its submission". It needs no validation, no rollback and no change to the task protocol, and it also serves ordinary processes. |

Safety uses no clock. Liveness does: a spinning reader must see a write, so a replica in use is compared with the home in the background. A fixed
25 ms would send a client 6,000 requests a second per cell from 150 nodes, and a fixed 250 ms would slow every short spin. The interval is a quarter
of the version's age, up to 250 ms.

Two cells need care. A writer stores `first` and then `second`; a reader that sees the new `second` must not use its old `first`. So a read that finds
a new version is itself an interaction. Making every read at the home one would make two settings evict each other for ever.

Interactions are found by an allow list of topics, so a new built-in is an interaction until someone says otherwise. `dataset-ref` was one at first,
which cost each task that reads a curve and a setting a round trip. Exempting it outright is wrong: a task could see a put, but not the write before it.
The task now carries a catalog revision, which the cell's home learns from requests. So the first map after a new dataset pays, and later ones do not.

## Measurements

`bench/shared_reads.scm` on 3 nodes of one thread, as the time with a setting over the time with a constant. Each is the minimum of 15 alternating
runs, and the range is over two or three invocations on a 32-core machine at a load of 20 to 50.

| Step | `add` | `discount` | `one-read` |
| --- | --- | --- | --- |
| Replica, and a hashed lookup in native code | 2.15-2.30 | 1.20-1.48 | 1.00-1.66 |
| A fixed index for the cell that a site first saw; constants are now vectorized | 1.88-2.07 | 3.28-3.34 | 1.05-1.29 |
| The loop compiler reads the cell once per batch | 1.58-1.76 | 1.02-1.03 | 1.07-1.18 |
| The same through a generic callback; written at the same time, and not kept | 1.03-1.08 | 0.88-1.05 | 0.95-1.19 |

The Monte Carlo task went from 27.6 to 1.18, 1.60 and 0.92-1.07 over the first three steps. A loop that does nothing but add the setting misses the target of 1.5.

A cached read is not logged, but advances the read clock, and every advance then counts as a read of that cell. A batch advances it once, so a loop that also
loads the clock for a checked store stays scalar.

## Memoize

The count of interactions, the read clock and the default generator together show whether a call depended only on its arguments. Detecting a read of a
parameter would cost native code a store, so the bindings are part of the key instead. Without waiting for a call in progress, every task that starts before the
first one finishes repeats it. Waiting only for a runnable producer missed one that was fetching a dataset, so a task waits unless the producer is blocked in an
interaction. 500 tasks over 5 keys on 3 nodes went from 2.12 s to 0.08 s.

## What still costs a round trip

The first read of each cell after an interaction, such as the end of a nested map. The tasks of a second nested map therefore start with no contents, unless
their caller has read the cells again. So do pinned and idempotent tasks.
