# An independent test of ranges, cached reads, lane calls, the dataset cache, sockets and Python

The tester is a model, and wrote none of this code. It tested dbe8402f to 8ed634a2 on one loaded host, with three machines simulated by
network namespaces, and compared with 0.3.0.

## Promises and checks

| Promise | Check | Result |
| --- | --- | --- |
| P1 to P5, tasks, jobs, durability | `tests/faults/run.py`, seeds 91001 to 91004: 103 faults, 1.77 million operations | 4 violations, all of finding 7. The slowest failure report took 3.73 s. |
| A read is never stale. Effects and output occur at most once, and once if the map returns. `not-applied` means no effect. Sums, key order and error indexes are exact. | A new workload and checker. Each read is timed inside its task and compared with the writer's record. Six runs, 89 faults (kills, pauses, drains, client sleeps, resets, and full, one-way, TCP-only and UDP-only partitions), 102,000 operations, 845,000 reads, 1.23 million effects. | No violation. 122 node-down errors, all of a cell's home, a daemon's start or a task with an effect. Finding 4. |
| Discarded work is invisible | 53 programs (tables, ports, promises, generators, continuations, mailboxes, large values) while a writer forces rollbacks; 18 in which the stale content would exhaust memory, loop, sleep or exit | 52 equal results, of which one is only an argument error of the test. The other is the error for a `box-update!` procedure that uses a proxy. No stale content had an effect. |
| A reader survives the faults of a home | A polling process whose home is cut off, paused, drained or killed, and which is migrated or killed | As documented |
| Ranges behave as single tasks | 67 programs (barriers, cancellation, seeds, private copies, consecutive `async`) on both releases; five kinds of long map under seven faults | The same answers. Findings 3 and 5. |
| Reports within 5 s | One-way partitions of all packets, of TCP, and of UDP | 3.5-3.7 s, 4.4-4.7 s, and no report |
| Compiled loops give the bits and errors of `ALATE_LOOPS=off` | 11,800 random loops with lane calls, aliasing, table updates, claims and errors; 1,500 loops from `eval` under kills, migration and collection | 8 differences before ab0c14fc. All 8 are gone after it, and 4,750 later loops had none. |
| Datasets beyond memory; a retirement is final | 420 MB on three nodes of 256 MB, with racing puts, reads, listings and retirements under 21 faults; a kill of all machines; an empty disk | No wrong value or loss. The first checker flagged four reads after a retirement. Guarantees 3 and 6 of storage.md allow them, so the second run exempted those cases. |
| Sockets and Python | 27 socket programs; about 100 Python calls with edge values, errors, Ctrl-C and threads | Findings 1, 2 and 6 |

The new workload and the loop generator were repeated on 8ed634a2, as was a short `run.py`. The full `run.py` and the dataset history last ran on 8467cb69.

The first 4,900 loops missed the wrong answer of ab0c14fc, because few fed a value from a stored row into a loop variable. With that shape, 1 in 265 showed it.

## Findings

| | Finding | In 0.3.0 | State |
| --- | --- | --- | --- |
| 1 | A supervised server could not restart, because the crashed process's listener kept its port for seconds. | No sockets | Fixed, and verified |
| 2 | With unread input, closing a socket discarded its output: 128,000 of 1,000,000 bytes arrived, with exit status 0. | No sockets | Fixed, and verified. A write that fails in the background is still not reported at exit. |
| 3 | After fast calls, a slow `dataset-map` ran on one of three holders, for 2.0 s in place of 0.8 s. | No | Fixed, and verified |
| 4 | A client exits with 1 and "a reply may have been lost" if a partition loses the acknowledgement of a task's `send/ack`, although the map has reported the failure. | Yes | Open |
| 5 | Directly after a map has raised a task's limit error, the client's next small maps raise it too. They work 2 s later. | Yes | Open |
| 6 | In Python, a column of only NaN returns as `False`, and shared sublists are expanded (20 levels take 11 s). | No package | The first is now documented |
| 7 | `check_catalog_delays` lacks the documented exception for a client that woke within 30 s. Seed 91003 (`--duration 120 --nodes-per-machine 2`) pauses the catalog 24 s after a client, and four operations wait 6.6-6.8 s and succeed. | The exception is | The checker now has the exception, for a fault of the catalog or a disk only: a silent server ends the wait. |

## Not checked

Real machines, more than six servers, separate `alate node` processes and their datagram messages, packet loss, saturated links, sanitizer builds,
sockets under node faults, a retirement that races another user's put, an upgrade from stored data of 0.3.0, Polars, Arrow, and the wheel's installation.
The new checkers were not tested against a deliberately broken build.
