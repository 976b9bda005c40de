# Timing loop nests

## Problem

A nest was credited with a third of its estimated time and charged 100 ns per exit. After an exit the interpreter finishes the procedure, so a nest over a list of 7 elements
can lose. `rating_migration` was 1.35 times slower than with `ALATE_LOOPS=off`. The floor is the native tier's time.

## Options

| Option | Verdict |
| --- | --- |
| Time each run of the nest | It misses the interpreted rest of the procedure, which is the loss. |
| Charge more per exit | The rest of a procedure takes between 5 ns and several microseconds. |
| Count iterations in the low bits of the tick counter | The time budgets would no longer fit 32-bit immediates. |
| Count the passes of the outermost head in the workspace; time at least 200 from one entry to a later one, then as many in native code | Chosen. It costs one `add` per outer iteration. Both times include the code between entries. |

Five consecutive trials below 0.97 drop the nest, with the usual backoff. A thread runs one trial per 2 ms of nests. Runs of over 5 us are not timed, since their exit does not matter.

| A loop of 40 passes at the start of a long procedure, two runs | s |
| --- | --- |
| `ALATE_LOOPS=off` | 0.35-0.41 |
| Without trials | 0.79-0.88 |
| With trials | 0.38-0.41 |

`rating_migration` no longer needs them, since its outer loop is [vectorized](vectorizer-coverage.md).

## What is still estimated

A nest against the batches of the same loop. A list kernel with windows of 120 took 24.6 ms as a nest and 17.5 in batches, with estimates of 1,047 and 1,079 ns per iteration.
A nest without vectorized inner loops must now be estimated 20% faster. Timing the two needs samples from different moments, and on a shared machine those differ by more than the gain.
