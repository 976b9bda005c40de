# What `memoize` compares

## The problem

A result was stale after a change of anything that an argument reached through a top-level variable, a parameter, a port or a weak table. Copies of one memoized procedure shared a cache. Inside `gradient`, an earlier result had no derivative.

## The rule

A result is used only if nothing that the arguments reach has changed, no name that the procedure uses has been redefined, and it belongs to the same copy. A procedure that reaches a differentiated number has a table per call of `gradient`.

- **Sources.** A fingerprint counts cells and bound environments by identity. A miss lists the state behind those: cells, parameters, and the mutable data of top-level variables. It keeps their contents with a fingerprint, level by level. Large data moves
  into a copy-on-write segment, as a large argument does. The state of a weak table or port has no fingerprint, so such a call is always repeated.
- **Redefinitions.** Each binding has the generation of its latest change. The former process-local count missed the conversion of a constant to a cell, and recompiled closures.
- **Copies.** The owner of a cache is a pair that holds the procedure, so two owners that a store merges have the same procedure. An ephemeron keeps a read-only key alive, so a process empties the caches of one procedure's read-only copies once they keep over 256 segments and 64 MiB alive.
- **Gradients.** Bypassing the cache there would make a memoized recursion, such as a lattice, exponential. My first version gave every procedure a new table, which [redrew memoized scenarios](bug-gradient-redraws-memoized-scenarios.md).
  The test for a differentiated number traverses the procedure's private data once per gradient: 9-14 ms for 100,000 vectors, unless they are frozen or captured. A later store in the same gradient is not noticed, like any change of the procedure's own state.
- **Recursions.** A procedure argument that counts its calls invalidates every entry. So once a nested call has left its own sources changed, the entries of that outermost call are [trusted](bug-memoized-lattice-is-exponential.md) until it returns.

## Comparing the procedure's own state

The plan was to compare everything that the call can read, so also what the memoized procedure itself reaches. Passing the procedure as an argument of a second memoized procedure does exactly that, which made it easy to try.

| Variant | Result |
| --- | --- |
| Compare with the state before the call | A procedure that counts its calls or draws from a generator never has a hit, and a recursion with a counter is exponential. The reference promises one call per list of arguments. |
| Compare with the state after the outermost call | A write to a shared cell by another process during the call is taken for the call's own, so a stale result remains. An id allocator that is also used elsewhere gives one name two ids. |
| Leave out what the procedure has ever written | It needs the writer of each change of a shared cell, and hides a curve that is in one record with a counter. |

Each also makes a hit linear in the private data that the procedure reaches; see the times below. So a procedure's own state is not compared, and the manual says to pass changing state as an argument.

## Costs

Microseconds in a piped REPL on a machine with a load of 60, alternating with the previous commit three times; each figure is the best of five batches.

| Call | Before | Now |
| --- | --- | --- |
| A hit with a number | 0.08-0.11 | 0.07-0.15 |
| A miss with a number | 0.18-0.35 | 0.30-0.43 |
| `memoize` and its first call | 0.29-0.35 | 0.48-0.84 |
| A hit with a box | 0.27-0.30 | 0.39-0.52 |
| A hit with a procedure that reads no data | 0.21-0.43 | 0.39-0.47 |
| The same with a top-level list of 50 pairs | 0.25-0.35 | 2.0-2.3 |
| Of 800 vectors, just below the size that moves | 0.24-0.34 | 39-42 |
| Of 200,000 vectors | 0.23-0.36 | 6.2-6.6 |

`freeze` of the data avoids that cost. A model tester measured worse cases at a load of 100, which stay open (`bench/speed/memoize_hit_hashes_top_level_curve.scm`): 0.3 ms per hit with 2,000 points,
24 ms per miss with 20,000 boxes, and 120 ms per call that follows a store to a vector of 16 MB. A write to a private heap leaves no record, so only a hash can show one. A process that is sent a memoized procedure in each message no longer shares results between those copies.
