# Removing the vectorizer's cliffs

## Problem

One operation without an intrinsic made a whole loop scalar, and everything around it 4 to 10 times slower. A model tester put common idioms into a vectorized pricer, one at a time:
35 of them made it scalar, with a median slowdown of 6.7. An intrinsic for each would have fixed only that list.

Times are from a shared Xeon (Emerald Rapids) at a load of 30 to 100. Runs differ by up to 30%.

## Options

**Running the operation per lane.**

1. *Call the native tier.* The fastest, but a batch is speculative, so it needs a proof that the callee has no effect. A static one fails on closures and on callees that fill a new vector. Not built.
2. *Compile a scalar function with checked stores.* A third code generator. Not built; it is the next step if lane calls dominate a real program.
3. *A second interpreter that fails before any effect.* Built, at about 2 ns per instruction. Purity holds by construction: it implements only the harmless opcodes,
   and calls only the built-ins of an allow-list. A new opcode or built-in therefore costs speed, never correctness.

**Passing a virtual object to such a call.** Copying it in and out breaks `eq?` and aliasing. Instead, the translator's exception names the objects and the call to blame, and translation starts
again with those allocated in the nursery at their creation site. A local retry would save compile time, but the object's earlier uses are already in the graph.

**Stores that the batch has postponed.** A lane call must not read them. Poisoning the headers of those objects made the type predicates wrong, so the call checks each read against a write set.

**Garbage of lane calls.** Resetting the nursery after each call left dangling pointers in large objects. The garbage now stays until the next collection.

**Stores of inner loops into existing objects.** A store log needs a search on each load, and ownership by word a table entry per store. A *claim* costs one hash lookup and one copy per object or row, and is hoisted out of the inner loop.
It gains little, because each store is a scatter (ms for 2,000 rows of 64):

| Inner loop | Before | With claims |
| --- | ---: | ---: |
| Path in its own f64vector | 1.64 | 1.15 to 1.36 |
| Path in its own generic vector | 5.84 | 0.69 to 0.77 |
| Path in a row of one flat vector | 2.19 | 1.27 to 1.31 |
| Closure with private state | 1.49 | 1.20 to 1.26 |
| Fill without a recurrence | 0.27 | 0.49 |

Because of the last row, claims are used only if the inner loop is short or has a recurrence.

A claim may be hoisted above the type check of its object. The first version then saved and restored an object of another type, over the stores of earlier iterations. It was found by reading the code.
The fuzzer found a second wrong answer of claims, after about 50 programs without one: the batch's head computed a recurrence from a claimed word before the body had stored it.

**Updates of an existing hash table.** Making `hash-table-update!` one lane call would not cover a separate lookup and store, and would interpret the update procedure. Instead, each access to the table is a node of the
batch's tail, which is sequential anyway. Only the failing iteration needs an undo log. The pricer with one update takes 1.0 to 1.5 times as long as without, instead of 5.5.

The common cases do not use the fallback: type tests, choices between an object and `#f`, `guard`, linear recursions and `interpolate` are translated.

## Results

| Cause | Before, ms | After | Twin without the cause |
| --- | ---: | ---: | ---: |
| A call without an intrinsic | 23.2 | 2.98 | 3.63 |
| A type test of a virtual object | 10.7 | 2.07 | 1.56 |
| A record or `#f` | 7.2 | 1.57 | 2.06 |
| A non-tail recursion | 5.5 | 1.08 | 1.06 |
| A list of unknown length | 4.5 | 0.79 | 0.67 |
| `assq` in each lane | 4.3 | 0.61 | 0.51 |

A second run gave 1.0 to 1.4 times the twin, and 1.6 for the list. The median slowdown of the 35 idioms was 1.43 and 1.62 in two runs. They guided the work, so they are not a held-out test.

The differential fuzzer found one wrong answer before the change landed: the profiler did not undo `%rng-fixnum!`, whose declared effect was wrong.

## Limits

- `find-root` leaves its loop vectorized, but a lane call takes longer than the native tier: 9 times the pricer's time.
- These still make the pricer scalar: `append-map` over a list of unknown length, `linear-solve`, `least-squares`, string ports, a raise that is often caught, and a store into an existing hash table with a list as its key.
- So did `(apply append (map ...))`, where every batch failed its setup. [translation-budget.md](translation-budget.md) has the cause and the fix.

## Current rules and thresholds

New objects are SSA values or lie in a lane's private memory. If translation fails, it starts again with a fallback for the site to blame (`loops/fallback`): an object is allocated in the nursery, where
its lane stores into it at once, or a call becomes a *lane call*. That runs in an interpreter which may allocate and change its lane's own objects. It fails the lane before any other store, a read of an object whose stores the batch
has postponed, an error, a shared cell, or a built-in procedure that `builtin_access.cpp` does not list.
