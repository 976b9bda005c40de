# Three slowdowns behind the held-out kernels

`rating_migration` and `kalman_hedge_ratio` guided these changes, so **they are no longer held out**. Times are CPU ms per call on one worker of a
shared Xeon at a load of 15 to 60, where runs differ by up to 50%. Each change was measured against a build without it.

## 1. A translation that took seconds

`rating_migration` took twice as long as with `ALATE_LOOPS=off`. The guess was that rejected loops still left native code at their heads. But `perf`
put 45% of the samples on `alate-compiler`: one translation of the outermost loop ran for 0.8 to 2 s, and then failed. Each loop is
translated until its variables are stable, each enclosing loop repeats that, and up to 20 fallbacks repeat the whole. Each count had a limit, but their product had none.
Meanwhile no other loop of the node was compiled.

| Translation | Instructions | Entries of their states | ms |
| --- | ---: | ---: | ---: |
| The failure | 237,000 | 99 million | 800 |
| The largest success in `bench/pricing` | 35,000 | 16 million | 53 |
| The second largest | 6,700 | 0.13 million | 8 |
| The longest of 25,000 in `test_vectorizer.py` | 40,000 | 0.7 million | 38-62 |

`StepBudget` allows a compilation 150,000 steps: one per instruction, and one more per 256 entries of its state. A timeout was rejected, because the decision would then
differ under sanitizers and load. **Gain: the slow phase ends after 6 to 8 calls, instead of 16 to 28.** A lower limit would shorten it further, but comes close to the largest success.

The kernel is still slower than with `ALATE_LOOPS=off`:

| Three runs, best call after the slow phase | ms |
| --- | --- |
| `off` | 20.0-21.9 |
| `batches` | 20.3-21.3 |
| `on` | 27.5-30.0 |

So rejected batches cost nothing, and the remaining 1.35 times comes from nests, probably the two over lists of 7 elements. A nest is credited with a third of its estimated time, including the built-in procedures that it merely calls, and is
charged 100 ns for an exit, after which the interpreter finishes the procedure. The remedy is to time nests against the native tier, as trials do for batches. It was not built.

## 2. A trial that never finished

In `kalman_hedge_ratio`, the middle loop has at most 39 iterations, and is the one to vectorize. A batch earns no credit until a scalar trial has confirmed it. That trial spans two entries of the loop, and between them
the outermost loop, which was waiting for its profile budget, called `pause_batches`. A thread has one countdown, so the pause cancelled the trial, 31 times in a row. The loop still had only its initial credit
when one batch failed, so it was disarmed until it had repaid its compilation, ten calls later.

| Change | Processes of 60 whose calls 4 to 9 took about 17 ms, not 7 |
| --- | --- |
| None | 21, and 35 in a second series |
| A trial of an inner loop does not replace that of an outer one (the first guess; dropped) | 19, in the first series |
| A trial survives 8 pauses of other loops (chosen) | 0, in the second |
| Both | 0, in the second |

The limit of 8 keeps an inner loop from retrying its batches in each iteration during a trial. The second call still takes 22 to 58 ms, probably for the profile of the outermost loop, which is then rejected.

## 3. `map` over a short existing list

[loop-fallback.md](loop-fallback.md) blamed `(apply append (map ...))` on a missing fallback. In fact a plain `map` over an invariant list of three elements failed too, as in 0.3.0.
Such a short loop is unrolled. Its passes share one profile, so both sides of `(pair? tail)` looked taken in each pass, and the invariant checks of both were hoisted. The setup then required
the list to be both empty and a pair.

In an unrolled loop, a check behind an invariant branch now stays under its predicate, as on a path that the profile did not take. Moving the checks back after each pass was rejected, because a check must precede the private stores and calls
that it guards. **Gain: 20,000 iterations of a small pricer with that expression take under 1 to 2 ms instead of 8 to 12.**

101 random programs with added forms for such lists, also improper ones and ones of changing length and types, printed the same as the interpreter by default, with `eager` and with `eager-nests`.

## Cost elsewhere

With changes 1 and 3, all 32 kernels returned the same results. Three looked 1.4 to 1.5 times slower in three runs, and were level in eight more. The others' best times were 0.73 to 1.23 times the old ones.
