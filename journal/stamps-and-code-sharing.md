# Stamps stop clients from sharing compiled code

## The problem

[Stamps](redefinition-and-shared-cells.md) put the namespace's id into each Code of a REPL. The same source on two clients is therefore two
Codes, which an executor fetches, profiles and compiles separately. The benchmarks of that change had one client, and showed no cost.

`bench/main_job/run.py --fleet --shard-mb 2 --duration 30`, on an idle machine of 32 cores, alternating, three runs each. Every answer was right.

| What-if jobs, ms | 0.3.0 | With stamps and the other changes since |
| --- | --- | --- |
| p50 | 23.8-24.5 | 33.6-37.1 |
| p99 | 4,959-5,343 | 5,569-6,031 |
| p99 of those that read a constant | 52-62 | 77-105 |

The same with the benchmark's [later shapes](main-job-benchmark-shapes.md), and that driver on both sides:

| ms | 0.3.0 | 7f45e78b |
| --- | --- | --- |
| Desk VaR p50 | 69-77 | 89-116 |
| Its p99 | 4,847-5,230 | 5,273-5,844 |
| What-if p50 | 22-25 | 36-40 |
| The slowest tick | 128-189 | 455-526 |

Stamps are not shown to explain all of that, and the slowest tick was not investigated. An earlier set of three runs of 7b39beb0 had a desk p50 of 73-139 and a
p99 of 4,742-8,908, the worst on a busy host. Its other side ran the old driver by mistake, so it is no comparison.

## Finding the cause

The first guess was the [barrier for catalog reads](etcd-known-bugs.md). That was wrong: servers answer lookups from their caches.
A profile had twice the samples in the scalar `log`, and three times those in the assembler. Then the number of clients was varied, with four
nodes on a loaded machine, in one run each:

| Million valuations per core-second | 0.3.0 | With stamps |
| --- | --- | --- |
| 1 client | 10.3 | 10.0 |
| 40 clients | 13.2 | 8.0 |

## Options

| Option | Expectation |
| --- | --- |
| Keep the stamp in the environment, and give one to every lambda of a REPL | Equal source is one Code again. A lambda that names only built-ins gains an environment, and a stamp must be shared between environments to keep snapshots small. **Built.** |
| Share native code between Codes that differ only in their stamps | Native code embeds child Codes and literals, so each would need an indirection. The bytecode would still be fetched once per client. |
| Remove the stamps | That restores the silent old definitions. |

Analysts who share a pricing library paid this cost. Those whose code differs did not share it before either.

## The fix

A Code keeps one bit, `is_stamped`, and its closures always have an environment. The stamp is one slot of that.

- **The stamp is an interned symbol** whose key has the fields. A `u32vector` would be data to every traversal: a first send would redirect it into a cell's
  segment, and a capture would give it an identity. Immediates in the environment would need a variable tail that `equal?`, the digests and the stored format must skip.
  A new kind of node object needs a wire token and a stored tag. A symbol is already immutable, collected, sent inline and ignored by all of those.
- **An environment that only holds stamps is no part of the value** (`skip_empty_environment`). `equal?` takes it for `#f`, and a dataset stores `#f`, so the bytes and digests of
  0.3.0 are unchanged. A job's thunk keeps it, so an earlier release refuses such a thunk.
- **A lambda is identified by its generation, no longer by its Code.** I first overlooked this: a closure from another client now has my Code, and `(define (square x) 0)` would
  have replaced it with my new lambda. The generations of a form are consecutive in preorder, so the tracker keeps only the first.

Server CPU ms per desk VaR, 25 clients, 8 nodes, 100 jobs one after another. The three builds ran at the same time on the same 8 cores, twice:

| | 0.3.0 | Stamps in the Code | In the environment |
| --- | --- | --- | --- |
| CPU ms | 147, 163 | 194, 202 | 151, 152 |
| Page faults | 1,190-1,210 | 2,530-2,580 | 1,180-1,250 |
| Growth of a node, MB | 21 | 86-89 | 20-22 |

## The slowest tick

Its cause was not isolated, and the full fleet was not run again. Two suspects are gone: servers compiled and kept code for each client, and `malloc_trim` walked every arena under its lock at each
cycle of the node collector (see [allocator](allocator.md)). A quarter of the fleet (38 nodes on 8 cores, 60 clients, 500,000 positions, 100,000 ticks/s, no settings, batch jobs or background loads) shows
only a small part of the rise. The host's load was 60-68; two alternating runs, in ms:

| | 0.3.0 | cbcf1865 | e0f58d20, with ranges and jemalloc |
| --- | --- | --- | --- |
| Slowest tick | 71, 79 | 87, 110 | 68, 79 |
| Tick p99 | 17, 23 | 19, 24 | 14, 18 |
| What-if p50 | 14, 19 | 27, 30 | 15, 15 |
| Desk VaR p50 | 78, 85 | 106, 123 | 54, 67 |

Line numbers are still part of a Code, as in 0.3.0. A library that clients `load` or import is shared, and the same text typed at different lines of two REPLs is not.
