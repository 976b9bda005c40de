# Desk VaRs that read snapshots

## The problem

Jobs that read daily snapshots from lists, on at most 7 shards, were 40% of the slowest 3% of desk VaRs. They took 80-100 ms of server CPU per million valuations, against 5-7 for the best shapes.

They are vectorized, but a block has 10 scenarios. A position takes about as long in 8 lanes as in 16, so latency bounds it, and each block also values its positions once at the current market.
With 8 nodes, 8 clients and jobs one after another on a loaded Zen 4, the second 200 jobs took:

| Server ms per million valuations | Snapshots | Without redefinitions | f64vectors, also in 10 lanes |
| --- | ---: | ---: | ---: |
| Machine code of batches and nests | 23 | 26 | 9 |
| Vector `exp` and `log` | 11 | 11 | 11 |
| Native tier, and scalar `exp` and `log` | 16 | 3 | 10 |
| Interpreted formulas | 7 | 0 | 7 |
| Compilation, tasks and the OS | 23 | 12 | 19 |
| Total | 80 | 52 | 56 |

## Changes

Runs alternated, at a host load of 90 to 170 on 32 cores.

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| A batch caches the search of each lane's list, by its uniform key (`simd/search_caching.h`). | One process, ms for 2,000 positions in 50 blocks | 37, 38, 38 | 28, 28, 26 |
| A formula is a tiered kernel in a second frame. Its own interpreter is deleted. | Its share of the servers' samples, without the generated code | 8.8% | 0.4% |
| | Server ms per million valuations from f64vectors | 49, 56, 58 | 45, 57, 52 |
| The fuel of a batch assumes at least 16 lanes instead of 32. | Server ms for 6,900 positions on one shard, one run with all changes | 441 | 243 |
| All | Server ms per million valuations, jobs 61-120 | 95, 98, 92 | 80, 73, 65 |
| | Jobs 1-60, which compile | 109, 121, 111 | 106, 98, 94 |

**The cache** is a pass over the IR, which needs no new opcode: a callback finds the entry, and consecutive stores and loads move the results. Only machine code uses it, so the batch interpreter is its oracle.
A key must be loaded in the loop, because a counter never repeats. With keys that all differ, each pass pays a lookup and a copy of up to two results; that case was not timed.

The count of inner passes made the search depend on earlier passes, so the loop after a peeled search no longer counts. A batch that has used 250 µs of its fuel requests a poll instead.

**The fuel** abandoned batches of about 7,000 positions, which disarmed the loop for every client of the node. Each thread's abandoned batch then multiplied the backoff by 4 and added debt; now only the first does. That last change was not timed by itself.

## Wrong guesses

- I expected repeated compilation to dominate. It is 4-5% once a node is warm.
- A first comparison gave 9 ms for f64vectors, because the benchmark's own loop over the blocks had been vectorized. In separate blocks they take 17.

## What remains

- **The current value** runs in the native tier once clients redefine the pricer, which is about 14% of the time. Its nest calls no formulas and gives up after 12 compilations. Its batch is judged against the cost model and disarmed, although trials show a gain of about 1.4.
- **A scalar trial** takes 34 iterations, each of which is here a whole pass over the positions, and it spans several tasks. On a new node, about 7% of the scenarios ran scalar, partly for that reason.
- **`exp` and `log`** take about 35 ns per call of 16 lanes. Lanes over both positions and scenarios would hide that latency; see [short blocks](loop-short-blocks.md).
- **Not built: a cached lane call of `find`.** Each miss would cost over 100 ns per lane, so a small block would lose.
