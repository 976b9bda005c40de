# Keeping one client from exhausting a node

`fairness.md` has the first design, in which only heaps and mailboxes had an owner. Two node-wide limits guarded the
shared space, so one client's frozen values made another's `freeze` fail. Each job had a share of its own, and names and job
results were never freed.

About 80 programs that each grow one resource were run against two nodes with `--max-memory 256M` and 2 workers, on the
shared 32-core machine. Meanwhile a second user with a 10 MB process called it, spawned, froze, put datasets and submitted jobs. Figures are the
peak resident MB of the larger node, one run each. Runs were ended after 15 s or near 1.5 GB. A star means that the second user got errors.

| Program | Before | After | Change |
| --- | --- | --- | --- |
| Retain frozen values | 233* | 169 | Census |
| Keep proxies of cells that tasks made | 1,509* | 171 | Census |
| `spawn-daemon` loop | 1,657* | 217 | The daemons' share is checked, and a process is stopped in the activation in which it grew |
| 600 jobs that grow later | 1,047* | 200 | One share per user |
| 600 jobs with 3 MB results | 319* | 570 | Results are admitted at both keepers. Part of the peak is the buffers of spare threads. |
| 200 jobs that only print | 4,814* | 321 | Log buffers are charged |
| Many processes that print | 1,128 | 131 | Unsent output is charged |
| Monitors from the client | 266, growing | 65 | Both ends are charged |
| Migration from the client | 865* | 193 | Checked on arrival |
| `parallel-map` with 960 MB of results | 1,542 | 224, succeeds | Tasks wait for the result backlog |
| One 300 MB capture | 326* | 37 | Downloads are admitted |
| Send 960 MB of values that only the client keeps | 1,348* | 134, succeeds | The receiver asks for its pins back |

With 22,000 clients that connected one after another, a node had 27 MB after 5,000 and 30 MB at the end, with two readings of 57 and 65 MB between.

## Who pays for a shared object

| Option | Assessment |
| --- | --- |
| Charge at allocation, credit at the sweep | Not built. Garbage would make `spawn` fail, and what a departed client left with a daemon would be free. |
| Charge whoever marks it first | Not built. A cell that only a remote proxy holds is reached from no process. |
| The creator's id in the object, summed while tracing; the first holder adopts an orphan | Built. It adds one field per object, and one branch per activation. |

A census is late by up to two cycles, which take seconds on a node with millions of processes. So a share that might be over
its limit is paused for one cycle. Freezing and dropping 3.6 GB took 8.6 s against 7.6 s before, in one run on the loaded machine.

## Job results

Expiry or eviction would lose a result that a client was told of, so a full user is refused instead, and `job-drop!` frees. A backup may
refuse only the first transmission of a result, during which the runner answers no query. The directory records a drop, so a keeper
that missed it frees the job when it next sees a membership change.

## Wrong guesses

- A stopped process was queued to exit later. With hundreds runnable, each grew once more first, which reached 1.2 GB.
- Pins were measured by their encoding. A compact segment is several times larger in memory, so the share filled before any was reclaimed.
- A third of headroom was to protect a client from the growth of others. One new heap chunk took it past the 80% at which `spawn` fails, so it is half.
- Remote messages wait in their encoding, so a flood was stopped too late for a receiver that examined them. Such a sender is now throttled at 1/128 of the share.
- `RLIMIT_DATA` was to be the memory cap of the tests. Threads reserve address space on first use, so the node exited. The tests check `VmHWM` instead.
- Per-node limits do not protect a machine: 19 nodes with the default 2G have 38 GB between them. Dividing by the node count would forbid one large process,
  so nodes publish their largest share in the file of core tokens.

## Three flaky tests

**A false node-down after leaving many groups.** The guess was the exit handler, but it took 2% of a ThreadSanitizer profile. It started
one timer per group, and all the announcements ran in one hold of the node's lock. They now run 32 per poll. With 10 or 11 copies of the
test on one CPU under ThreadSanitizer, 10 of 10 failed before and 2 of 32 after. Those two failed in the second client's call, and their
error was not recorded. With the exit handler also taking the lock per group, 0 of 40 failed. With 13 copies and a build on that CPU, 3 of 39
still saw a node-down, for a reason that was not found.

**A flooded process was stopped.** Flow control measured remote messages by their encoding, so a receiver that was late to examine
them exceeded its share. Each 4 KB sample now estimates the decoded size from the word counts of up to 16 values. Discarding a stopped
sender's messages would isolate fully, but only the end of an epoch reports a loss, and between servers that affects every client.

**A test of memory release found 22.75 MB.** Freed send buffers of 1-3 MB stayed at the end of each worker's malloc arena. Idle workers
now trim their arenas once after a burst. The `kills` scenario at 4 MB left 9.9-16.1 MB at the sender before and 5.7-6.6 MB after, in 8 runs each.
A fixed `M_MMAP_THRESHOLD` of 1 MB left 5.6-7.6 MB in 4 runs, but makes every such allocation fault its pages in.

## On a real 4 GiB machine

Seventeen of the programs were contained at once on a virtual machine with one core and default settings (`docs/performance.md`).
The two with hundreds of jobs were not: the second user saw a false node-down, and the kernel killed a node in one run of the results program.
A second kill was counted while two experiments overlapped.

| Change | 600 jobs with 3 MB results | 200 jobs that print |
| --- | --- | --- |
| The keeper stores 4 MB of logs per review | Node-down in 2 of 2 runs | Node-down in 2 of 2 |
| Also one window of chunks for all downloads | A node was killed, in 1 run | No answer in 20 s, in 1 run |
| Also at most one spare thread, as an experiment | No error in 5 runs; waits of 9-19 s, 1.5-1.9 GB per node | No error in 5 runs; waits of 2-16 s |
| Instead spare threads limited per user, 32 downloads at once, 32 MiB of unread logs | No error in 3 runs; waits of 0.5-0.6 s, 1.5-1.6 GB | No error in 3 runs; waits of 2.7-3.1 s, 0.4-0.6 GB |

Each job is an account, so the jobs had started 16 spare threads per node, and whoever held the node's lock got 1/34 of the core.

## Floods that ended the receiver

A flooder could still end another client's process: by catching its error or starting new senders, with frozen values, or from many nodes.

| Option | Assessment |
| --- | --- |
| Discard at a full mailbox, and tell the sender | Not built. A sender that has exited cannot be told, so a slow collector would silently lose results. |
| Charge each message to its sender | Not built. An examined message is part of the receiver's heap, and a signal does not name its client. |
| The sender's node remembers the full mailbox, and asks before the payer sends again | Built. It costs one load per send. |
| A full mailbox raises its share's limit, within the node's free memory | Built, for what is in transit. With full windows from 12 clients the receiver survives at `128M`, but not at `64M`. |

- The census alone was to measure frozen values in a mailbox. An idle collector polls once a second, by which time 240 MB had reached a
  64M node. Arrivals from other nodes now add to the last measurement.
- The owner's own calls to its flooded process were stopped, and then blocked. A call now only uses up a credit, which its reply refunds.

## 200 clients

Each client that found the node full got 1/64, and each could make uncharged allocations up to the same free memory. The table has the peak
resident MB of a 256M node with 2 workers and 200 clients, in one run unless a range is given. Another client's 5 MB process survived each.

| Each client | 1/64 each | A shrinking reserve | Also node-wide counts of uncharged allocations |
| --- | --- | --- | --- |
| Spawns 160 KB processes, in turn; at once | 991; 812 | 247; 254 | |
| Allocates vectors from 80 MB down | | 940 | 256 |
| Retains frozen values | | 1,114 | 318-339 |
| Grows one heap | | 734 | 714-752 |

For the last row the guess was the 15-20 spare threads, but refusing further ones above 7/8 of the budget changed nothing (711-741): they
exist by then. One malloc arena gave 515, so the watchdog now trims the arenas of a node that is over its budget (494-521). The rest
is probably the copies of simultaneous collections, which only running large collections in turn would remove.

That guess was also wrong. A trace of each enforcement showed 706 MB *charged*: a process that was found over its share at a safepoint was
queued before it was stopped, behind 199 others that each promoted a nursery of 4 MB first. Peak MB again, 200 clients at once:

| Change, cumulative | Heaps of processes | Heaps of tasks | Frozen values |
| --- | --- | --- | --- |
| None | 455 | 498 | 330 |
| Spare threads limited by the budget; small shares charged in smaller steps | 579-768 | 507 | 327 |
| Stop in the same activation; review an allocating share before it runs on a full node | 377-470 | 613 | 232-251 |
| A root's handler also runs at once | | 349 | |
| Large collections in turn; a share is two thirds of what others leave | 297-312 | 308 | |

One client alone reaches 274, because its heap of half the limit is copied. Only a compacting collector would remove the rest.

So one was built, for a heap whose copy does not fit. It marks in a bitmap per chunk, moves the survivors one chunk at a time, and then updates the
pointers. The 33 Scheme tests that need no cluster passed with it forced for every major collection. Lowering the share to 3/8 was rejected, because
working programs would fail. Peak MB with 200 clients, at a machine load of 35-80:

| Change, cumulative | Lists of vectors in tasks | Linked vectors in processes | Frozen values |
| --- | --- | --- | --- |
| Compaction; one client alone now reaches 143 | 284, 312 | | |
| Bounded reservations; freed chunks release their pages | 293-369 | 292, 363 | |
| No handler for a task far over its share on a full node; dense chunks compact in place | 255, 288 | 344, 349 | 262, 263 |
| A shorter mark stack; 256 KiB counted per payer | 219, 223 | 215, 234 | 227, 230 |

The second row followed a trace with 50 MB of resident free blocks and 71 MB reserved on a full node, and gained nothing by itself. A trace per share
then showed tasks with 4.2 MB and a share of 0.1 MB, which were probably preempted in their handlers. The first mark stack kept the rest of each vector
while it followed a slot, so it grew with the list.

The flood from 12 senders ended the receiver at `64M` because a channel's window counted encoded bytes. A sender now counts it at the
decoded size of its message, so 12 MB are in transit instead of about 130.

## Daemons lost in a drain

`test_drain_keeps_the_daemons_that_do_not_fit_elsewhere` lost daemons in 2 of 48 runs on a loaded machine. Two guesses about the destination changed nothing
measurable, and were kept on their own merits: its reservation ignored an encoding of over 1 MiB, which is a blob (2 of 128 runs still failed), and it admitted arrivals up to the very pressure at
which a review stops processes. Printing the share at each stop showed 40 MB of retained segments, which is 36 encoded snapshots, beside 44 MB of
heaps. The draining node charged each snapshot to its process's user. It is now charged to nobody, like other network buffers, so a drain can
briefly double that user's memory on the source.
After that, 144 of 144 runs passed, 36 at a time; at that concurrency the first failure had come within the first 36.

## A larger default for `alate node`: reverted

Half of a machine's memory does not hold its share of the fleet's datasets, so f3930470 made the default 7/8. On a 4 GiB machine, 1, 3 and 20 runaway
clients then took the node to 52%, 70% and 89% of the memory (one run; 3 of the 20 had not ended after 80 s). It survived, but the rest cannot hold
an etcd with a million names, which takes 1 GB. The default is half again. A separate allowance for datasets would give both.

## Current rules and thresholds

A heap whose copy would not fit in the share is compacted instead, which is slower.

A `reply` of over 1 KB waits for the network once the node's unacknowledged data exceeds an eighth of `--max-memory`. A sender to a mailbox of 16 MB, or 1/16 of the share, waits 20 ms after each 4 KB while the receiver is working it off. Messages from another node count with their decoded size, unless the receiver is working them off.
