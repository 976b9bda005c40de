# An independent test of gradients, services and backups

I am a model. I wrote none of the code, and worked from the manual, for about half an hour, on a machine of 32 cores at a load average of 110 to 130.
So I judged no speed. The first runs used development builds. "Final" below is a build with services, ephemeral servers, the changes of hedging and the Parquet fixes.

## What I found

| Find | Kind | State |
| --- | --- | --- |
| `write-parquet` with the type `timestamp` dropped a zone offset: 08:30+02:00 was stored as 08:30. | Silent wrong answer | Fixed, and checked again |
| For a file with the columns `t` and `T`, `(read-parquet path '(T))` returned the values of `t`. Without names, `T` became `T_1`. | Silent wrong answer | Fixed, and checked again |
| A Parquet decimal of over 38 digits was read as a float. | Silent wrong answer | Now raises |
| `memoize` ignores a store to a box that is an argument. Inside `gradient`, that or any result cached earlier gives the derivative 0. | Silent wrong answer; the stale result is older than `gradient` | Known issue |
| An INT96 timestamp loses its nanoseconds, and a duration is read as an integer without its unit. | Silent loss of precision | Open |
| `service-sum` copies several shards at once. With 110 states of 4 MB on three machines of 512 MiB, it raised a limit error in all 6 calls after one machine was killed, also 16 s after its return. | False error | Known issue |
| A dropped service holds its memory for 3 to 8 s. With `--nodes 2`, a new one that was filled at once failed after 30 s. | False error | Known issue |
| Unconfirmed sends go to a new service of the same name if another process drops and starts it. | Undocumented | Documented |
| After a router is killed, the catalog has one voter less until its member has been added again and promoted. See below. | Unavailability, and a failed fault run | Open |
| `dataset-retire!` raised after 5.2 and 5.4 s without a quorum, against the manual's 5 s. | Late error | Open |
| `migrate!` of a daemon to an ephemeral node says that the node is down. | False error | Known issue |
| A client with one address does not reconnect after that machine is gone and the others have restarted. | False error; older | Known issue |
| `trace-tasks` around a map prints no summary in a resumed job. A weak table is reported as "a pid" in `checkpoint-obstacle`. The error of `thaw` inside `gradient` lists other operations. `read-parquet` suggests a `CAST` that it cannot do. | Unclear | Open |
| The manual's page on tasks omits that `task-cancel!` does nothing once the task has finished, and that on recovery omits that services wait for every machine. | Undocumented | Open |

The three Parquet errors have one cause: DuckDB's lenient defaults (names without case, a cast that ignores an offset, a fallback to floats) passed through unchecked.
They appeared only with files that another library had written, or with text that no round trip produces.

## The fault run that failed

`tests/faults/run.py --seed 77123 --duration 100 --nodes-per-machine 2`, on the final build, had 25 violations: 21 false failures, 2 of task availability and 2 of catalog delays.
The nine that it printed are in one episode. No check of answers, order, effects or stored data failed. I did not rerun it. From the routers' logs:

| Second | Event |
| --- | --- |
| 17.5 | The router of m1 is killed. The runner counts that as masked, and as over at 18.05. |
| 18.7 | The leader removes m1's member, and adds it as a learner. |
| 19.5 | That learner runs. |
| 20.5 | m2 is cut off from the other servers. The voters are m0 and m2, so there is no quorum. |
| 29.7 | After the partition has healed, m1 is promoted. |

So the faults overlapped, and the checker did not know. Either a killed router should keep its vote, or the runner should wait for three voters.

## What held

| Area | Test | Result |
| --- | --- | --- |
| `gradient` | 64 pricers at three sizes, 12 times each, against central differences; smaller runs with eager vectorization and eager nests; about 80 cases of escapes, reuse of storage, continuations, tasks and bad input | No difference, except at a kink of `expected-shortfall` in its probability. Two pricers were invalid or refused. |
| Vectorizer | 941 random programs of four loops, with 19 kinds of body and 12 rounds with redefinitions, against `ALATE_LOOPS=off`. A third ran inside `gradient`, and 128 on AVX2. The log confirmed vectorized loops, nests and formulas. | No difference |
| Native calls | About 50 cases with libc and libm: aliasing, 160 MB vectors, crashes, leaks, cancellation, migration, jobs | Right, with clear errors |
| Parquet and SQL | 23 column types from pyarrow, globs, bad files and queries, and 700,000 rows against Polars, through the Python package | Only the finds above |
| Checkpoints | 39 jobs that held parameters, ports, continuations, identity tables, exact sums and native procedures, through the loss of all machines, and through drains of each | Every result was right. 34 resumed after the loss, and 5 named an obstacle. |
| Cancellation | 19 cases: 100,000 tasks, 500 levels, migrating and respawning children | No survivor, except those of a finished task |
| Backups | A store filled by 0.3.0, with services added; damaged files; killed restores; a backup of a restore. Six backups beside a sequential writer, four of them during a fault | Each restored state was a prefix of the writer's steps, with all that was confirmed. |
| Services | About 110 cases of keys, purity and errors; an old disk, an empty disk, decommissioning, and a forced recovery | No lost or doubled update |
| Ephemeral servers | Each refusal in the manual, drains, restarts, and kills under load | Right |

## The promises under faults

Two clients recorded each operation while machines and nodes were killed, paused, cut off, drained and restarted, also all at once, with three outages of 36 s. My checker required that:

- each confirmed service request is in its key's final log once, at the index of its reply, and in its sender's order;
- no read or sum is stale, no request with the outcome `not-applied` is applied, and none without a timeout fails within 30 s;
- a job's result, with its random streams, equals that of an undisturbed run, and its log has each line once;
- no effect of a nested map is doubled, no cancelled task still runs at the end, and each dataset reads as it was put.

Six runs, three of them on the final build, had 99 faults, 143,141 operations, 174 job results (37 from resumed jobs) and 2,136 cancellations, and **no violation**.
With a handler that deliberately lost and misreported updates, the checker reported lost, duplicated and stale ones.

## Wrong guesses

- I expected wrong derivatives where a vectorized loop meets its first differentiated number late, or reuses a vector of an earlier `gradient`. Both were right.
- A client that never recovered after a restart looked like a bug of services. It had only a decommissioned address.

## Not tried

The loss of unsynced writes (my kills keep the page cache), full disks, five machines, more than nine servers, a C library of my own, Ctrl-C, the live page, a rolling upgrade, sanitizers, and any speed.
The checks of messages, cells and migration are only those of the one run of `tests/faults`.
