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

## Options, none built

| Option | Expectation |
| --- | --- |
| Keep the stamp in the environment, and give one to every lambda of a REPL | Equal source is one Code again. A lambda that names only built-ins gains an environment, and a stamp must be shared between environments to keep snapshots small. This is the likely fix. |
| Share native code between Codes that differ only in their stamps | Native code embeds child Codes and literals, so each would need an indirection. The bytecode would still be fetched once per client. |
| Remove the stamps | That restores the silent old definitions. |

Analysts who share a pricing library pay this cost. Those whose code differs did not share it before either.
