# The check of the promises for 0.4.0

I am a model, and wrote none of the code before this check. The host had 32 cores and a load average of 30 to 110, so I judged no speed.

## Method

`tests/faults` recorded what two clients sent and received, with all of its workloads. On the same cluster at the same time ran:

- `bench/main_job/run.py` at a quarter of the fleet's job rates: 12 clients, 48 shards, a batch job, 20,000 live positions and 10,000 ticks/s, and the four background loads. NumPy checked every answer.
- Maps and jobs with a C library, `gradient`, SQL and Parquet, checked against formulas. An error of these or of a fleet job counted as a violation unless the client lacked a quorum.

Each machine had two nodes and a network namespace. The kernel lacked netem, so a TUN device delayed every packet, for a measured round trip of 3.6 to 4.5 ms. The driver is outside this repository.
A killed feeder is not restarted, so the tick rate falls during a run with kills.

**The checkers work.** After each run I planted 18 violations in its real history, one at a time: a duplicate, a gap, a changed value, two runners, stale reads, wrong results, doubled effects and output, lost jobs and
service updates, a false node-down and a hang. All 18 were reported in every run. NumPy's check refused every answer that was scaled by 1.0001. I did not try a deliberately broken build.

## Runs

No seed was repeated after it had run. Two first attempts ended before any node started, on an error in my network setup. "Load" counts the fleet's jobs and the feature checks.

| Seed | Build | Machines and faults | Recorded operations | Load | Faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 360101 | 22b6b8a9 | 3; pauses, partitions, drains, sleeps | 388,114 | 1,832 | 16 | 0 |
| 360102 | The same | 5; kills, restarts, a lost pool | 373,311 | 1,807 | 15 | 0 |
| 360103 | The same | 3; power losses, failed and hung disks; no delay | 235,410 | 1,068 | 5 | 0 |
| 360204 | The same | 5; two faults at a time | 421,260 | 2,294 | 40 | 0 |
| 360205 | The same | 2; kills and splits | 416,561 | 1,937 | 14 | **19**: findings 4 and 7 |
| 360206 | The same | 3; a round trip of 31 ms | 302,095 | 1,713 | 11 | 0 |
| 360301 | d539c68f, fix 4 | As 360101 | 390,955 | 1,922 | 17 | **2**: finding 6 |
| 360302 | The same | As 360102 | 268,613 | 1,461 | 14 | **1**: finding 5 |
| 360303 | The same | As 360103, with delay | 190,848 | 897 | 5 | 0 |
| 360601 | 3abe1f0a, fix 5 | As 360101 | 380,381 | 1,829 | 14 | 0 |
| 360602 | The same | As 360102 | 344,830 | 1,734 | 15 | 0 |
| 360603 | The same | As 360303 | 213,605 | 1,035 | 6 | 0 |

No run had a wrong answer, a loss of confirmed data, a doubled effect or a crash.

## Promises

"By hand" means a script that follows the manual, with one fault at a time and without the fleet load.

| Promise | Check | Result |
| --- | --- | --- |
| P1: order, no duplicate, no unreported gap, acknowledgements | Histories, and 2 to 6 million streamed messages per run | Held |
| P2: equal values, with cycles, sharing and symbols | Fingerprints of every received value | Held |
| P3: cells, ports and weak tables are linearizable; cached reads of settings are never stale | Histories; the fleet's jobs that read a setting. By hand, forced rollbacks around service sends, sockets, SQL and `gradient`. | Held |
| P4: one runner, and no message lost in a migration or drain | Histories | Held |
| P5: a report within 5 s | 97 to 2,680 reports per run; the slowest took 3.8 s | Held |
| Groups list every confirmed member | Histories | Held |
| Tasks: right answers, effects at most once, output once | Histories and the fleet | Held |
| Scopes: a cancellation ends every process | Histories. By hand, Ctrl-C and `job-cancel!` inside C and SQL calls, and a cancellation in a partition. | Held |
| Datasets: one value per name, durable, also through a power loss | Histories | Held |
| Without a quorum, an error within 5 s | Histories | **Broken** for `job-submit` on two machines (4) |
| Jobs: one outcome; a resumed job has the result and log of an undisturbed one | Histories. By hand, 15 programs through a kill, a partition, the loss of all machines and a rolling restart. | Held |
| A job takes checkpoints unless it has a listed obstacle | By hand, about 30 programs | **Broken** (3) |
| Services: exactly once, in order, never stale, no failure within 30 s | Histories, and the fleet's ticks. By hand, growth from one machine, decommissioning, an empty disk, 100 services, and a client's sleep of 40 s. | Held; a change of a service could fail (5) |
| A rolling restart fails no request or job | By hand, with `drain` on two and three machines and with SIGTERM, under 12 writers, three or four jobs and maps | Held; the slowest request took 0.9 s |
| A full disk loses nothing, and writes resume | By hand: only the reserve left, and no space on one, two or all of three machines, under a service and a job | Held |
| Backup and restore | By hand: beside writers, onto one and two machines, and to a full destination, which kept the previous backup | Held |
| Ephemeral machines | `lose-pool` in the histories; by hand beside a scan | Held |
| Datasets beyond memory | By hand: 800 MB on three nodes of 256 MB, through a kill and a drain | Held |
| `dataset-retire!` | Histories. By hand, with two users, a partition and the loss of all machines. | Held |
| `gradient`, SQL and Parquet in tasks | Up to 390 maps of each per run. Their numerics were [checked earlier](independent-test-of-gradients-services-and-backups.md). | Held |
| Native libraries | About 70 calls of my own C and C++ libraries; maps and jobs in every run | **Broken** (1, 2) |
| Sockets | By hand: a drain, a partition, a pause and a kill of either end | Held |
| Python | By hand: a kill of each machine during a call, the loss of all, and 15 kinds of value | Held |
| S1 to S3, and B3 | Only at 5% of the size, on up to 10 servers | **Unchecked** at size |
| Memory shares, fair CPU sharing, security, upgrades from earlier releases, packet loss, real machines, sanitizers | | **Unchecked** |

## Findings

| | Finding | State |
| --- | --- | --- |
| 1 | **A silent wrong answer.** A rebuilt C++ library used the inline variables and template statics of its earlier build. | [Fixed](helper-processes.md). The fix let idle helpers take all open files, so they are now bounded. |
| 2 | **A silent wrong answer.** A library's call of its own `gamma` reached libm's, and gave 359.13 for 200. | [Fixed](helper-processes.md), except in a library's dependencies, for which the manual has the linker option |
| 3 | A job that had called `service-sum` or `service->alist` never took a checkpoint. The frames that `guard` saves are one object, which keeps its returned frames, and their tasks, while any outer one is in use. | Fixed for services, which now drop their tasks. The cause is `tasks/finished_guard_prevents_checkpoint`. Copying the live frames at each capture would make `call/cc` linear in the depth. |
| 4 | With two machines split, `job-submit` tried each server, and raised after 11 to 13 s. A put had had the same bug. | Fixed: 3.7 s. One that begins with the split can still take two attempts, 7.5 s. |
| 5 | `service-upgrade!` raised `unknown` when one machine was cut off. It repeated its commit for 0.9 s, but an attempt times out after 4 s. | Fixed: 8 of 36 upgrade loops failed before, and 0 of 36 after. Only `tests/faults` covers it. |
| 6 | A process of the message workload waited forever. A drain had moved its timer process to another machine, and a split then made the timer's `send` raise, as documented. | The workload was wrong. Its timer now repeats the send; no check changed. |
| 7 | Twelve refused writes in a split of two machines were "unexplained". The manual says that they raise, and the checker lacks that rule. Five more came from my driver, which did not count its own host as cut off. | The checker is unchanged, and my driver is corrected. |

Smaller ones, all open:

- A job that assigns its own variable after its tasks have read it has begun an outside effect. So a plain loop over rates takes no checkpoint, and fails with its node.
- In Python, a boolean column with a null returns with `False` there. Both this and the previous one follow from the manual.
- Without a quorum, `service-sum` raises after 38 to 40 s and says 30, and `alate backup` says that it cannot write a file.

## Wrong guesses

- I expected full disks and rolling restarts to break services. The only wrong answers needed no fault: both came from the dynamic loader's scopes, which a test with libm alone cannot reach.
- Finding 6 looked like a process that a drain had lost. The timer's uncaught error was in the client's log.
- For finding 3, I first suspected stale registers. Overwriting the stack changed nothing, and `call/cc` alone reproduced it.

## The repetition on the release

The same check ran on 9dc2d278, after the last change of the code, with seeds 588208 to 588210: 1,020,919 operations and 38 faults, under a quarter of the fleet's job rates and network delay.
It found no wrong answer, loss, crash or hang, and reported all planted violations. **It failed on one delay:** a `dataset-drop!` succeeded after 10.1 s, which no fault explains. The machine's load average was about 30 then. The cause was not traced.
Python now refuses a boolean column with a null.
