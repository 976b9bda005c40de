# The first call of a loop

## Problem

One job in five follows a redefinition. The worker that found a hot loop profiled it and compiled it, and the process waited. With `ALATE_LOOPS=off` as 1, first calls took up
to 2.4 (a stencil: 35 ms against 15). The log showed two causes of similar weight:

- Translation and code generation: 0.3 to 10 ms each time, and 3 to 10 times for a loop with several paths.
- The profile of one *long* iteration: 6-12 ns per instruction, or about 25 native iterations. The rule was to profile after 32 iterations, so a call of 40 nearly doubled.

The floor is the native tier's own first call. Times below are from a shared Xeon at a load of 30-55 on 32 cores, the least of 5 to 9 alternating runs.

## Compilation: one thread per node

A profile refers only to bytecode, so everything after it runs on `alate-compiler`, which starts at the first submission.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Threads | One, with a queue of 32; beyond that the worker compiles. A site has one compilation at a time, however many workers reach it. | The background pool grows to 8 threads per node, and 19 nodes may share 4 cores. |
| Priority | `SCHED_BATCH`: a fair share, but its wakeup does not preempt the submitter. | The idle class would starve under the batch load, while it holds up the node collector. |
| No free core | A worker that samples the loop runs the compilation itself, if it has not started within a third of its expected time. | Waiting: see the wrong guesses. |
| Meanwhile | A loop without a variant is not armed. With other variants, only the thread that met the mismatch counts down past the loop head until its next sample. | Disarming the site would make every other client's tasks scalar. |
| Does the result match its frame? | The frame is gone. A variant is *unconfirmed* until it first matches, and only then replaces its predecessor. | |
| Exit | A submitting thread awaits the queue when it ends. | `atexit` runs after the destructors of later function-local statics. |

## Profiling: a budget

| Option | Verdict |
| --- | --- |
| Profile a copy of the heap on the other thread | Not built. The profiler calls built-ins, which need a process, and a segment overlay is visible only while its process runs. |
| Leave inner loops early | Not built. Lengths of lists and arrays, exits and rare instrument types would be wrong, and each needs the full profile as a fallback. |
| A faster profiler | Inline cases for comparisons, pairs and vector loads. The rest of its profile is flat. |
| 5% of the loop's time, plus a third of what inner compiled loops saved, after a grant of 20,000 instructions | First calls were right, but four of 30 kernels were still 2 to 15 times slower in their fifth call. An iteration of 0.3 ms needs 250 iterations. |
| The same, and half of the loop's time once it has been entered again | Chosen. The native tier notices the entry for free, because it compiles that path lazily. The best of five calls is as before. |

No rule gives both a first call within 1.1 and an early steady state when one profile costs as much as the whole call, as in curve_interpolation. Its second call pays.

## Wrong guesses

- The background is always better. At a load of 50 on 32 cores, the thread waited 2 ms for a core while the workers priced in the native tier. The first job of 16 tasks after a structural
  redefinition took 3.1-3.4 ms with synchronous compilation, 5.1-5.3 in the background, and 3.5-3.8 once a worker may take the compilation over (12-13 without the loop compiler).
  A machine with a free core, where the background should win, was not available for this.
- The nest's profile of up to 150,000 instructions was truncated in vain, and spent the budget that the batches were waiting for. Batches now go first.
- Batches that fail while their successor compiles were counted as slow, so bond_cash_flows was disarmed as "no faster" and stayed 11 times slower. The synchronous
  compiler had never run a variant that it knew to be incomplete.
- Profiling 24 further iterations after a failed check would save a compilation per path. Of 30 kernels, only mixed_book_var gained (5 compilations to 3, 1.7 ms), so it was dropped.
- The wait of inner loops for an outer one fell from 12 samples to 4, since a compilation in vain no longer delays the process.

## Result

| First call / `ALATE_LOOPS=off` | Before | After |
| --- | --- | --- |
| A stencil in three loops | 2.39 | 0.56 |
| Ten demonstrators, geometric mean | 1.38 | 1.04 |
| `bench/pricing`, geometric mean | 0.80 | 0.72 |
| Eight other kernels | 0.51 | 0.42 |

With the vectorizer's later changes, at a load of 98, the ten demonstrators were between 0.19 and 1.07. Nine of the 22 kernels in `bench/pricing` were then still at 1.3 to 2.0, against seven before:

- Without a free core, the worker compiles, and a loop with many paths does so 4 or 5 times in its first call.
- An outer loop waits for its budget while the inner one gains nothing (mixed_book_var, 0.7-1.0 before and 1.1-2.0 now).
- A nest can be slower than the native tier, which now searches and reverses short lists inline (cva_exposure, stress_grid). Its speed is estimated and never timed, because
  it does not count its iterations.

## Current rules and thresholds

One thread per node compiles, while the loop continues in the native tier; if no core is free for it, a worker does. Otherwise only the profile delays a worker, by about 5% of the time that the loop has run for. It skips the later passes of a long
inner loop that has one exit; another loop with long iterations may be vectorized only in its second or third call. A translation is abandoned after a fixed number of steps, or about 0.15 s.
