# The size of the nursery

## Problem

Whole-array code on 20,000 elements took 3.6 ns per element and operation, against 1 on 10,000. An array of 128 KB or more got its own chunk, which only a major collection frees.
So each few megabytes of temporary arrays copied the whole heap, which took 42% of the time. Programs whose paths or trees survive the 4 MB nursery lost a third.

## Options

Milliseconds per call on a shared Zen 5, the least of three runs. The array programs also hold up to 100,000 lists of six floats.

| Nursery | Longest array in it | Growth before a major collection | Arrays of 20,000 | 50,000 | 100,000 | 5,000 paths | `default_scorecard` |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: |
| 4 MB | 128 KB | The live size | 43.7 | 43.3 | 48.8 | 13.1 | 9.4 |
| 4 MB | 128 KB | At least 32 MB | 19.7 | 27.4 | 34.3 | 12.7 | 7.8 |
| 4 MB | 1 MB | The live size | 13.6 | 19.6 | 44.3 | 13.6 | 9.5 |
| 16 MB | 128 KB | The live size | 23.6 | 38.0 | 39.4 | 8.3 | 11.1 |
| 16 MB | 2 MB | The live size | 16.9 | 16.7 | 25.7 | 8.5 | 12.7 |
| 32 MB | 4 MB | The live size | 12.3 | 14.4 | 19.8 | 7.7 | 10.6 |

No fixed size is best, and a large one costs every thread its memory. Freeing young chunks in a minor collection would need a write barrier for pointers outside the nursery.

## Decision

The nursery doubles, up to 32 MB, once over a fifth has survived two collections. It halves when under a 32nd survives. It holds arrays of up to an eighth of its size. No payer is charged for it,
so it stays below a 256th of the share, and a worker releases it after half a second without work. The state is the worker's, so an idle process still takes 356 bytes.

Pairs of runs on one CPU, before and after:

| Program | Before | After |
| --- | --- | --- |
| Arrays of 20,000 | 41.7, 31.4, 27.6 | 16.0, 14.7, 14.8 |
| Arrays of 100,000 | 58.5, 50.8, 53.2 | 34.0, 27.6, 29.2 |
| `target_redemption` | 41.2, 38.6, 30.5 | 31.6, 30.5, 21.0 |
| 5,000 paths | 14.8, 13.3, 13.6 | 11.1, 11.0, 10.0 |
| `default_scorecard` | 16.8, 14.0, 9.3 | 17.0, 12.7, 10.0 |

The cost: a program that builds lists of 400,000 elements has 60 MB resident instead of 28, until it is idle. Its longest minor collection copies 32 MB instead of 4.

## Wrong guesses

- Requiring both collections in one activation. A kernel that prints between its calls never grew past 8 MB.
- Copying the pairs of a list consecutively, instead of breadth first. Five of six programs stayed within 5%, and `saccr_exposure` gained 3 to 17%. It was not kept.
- `memset` for a new array of zeros. The fill is 29% of `shortfall_allocation` and 24% with `memset`, because it waits for cache misses; pairs of runs differed by -3 to 7%.
- A nursery of 512 KB, which fits the L2 cache. Four programs showed no consistent gain under load. An idle machine was not measured.
