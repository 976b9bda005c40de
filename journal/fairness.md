# Sharing CPU and memory between clients

## CPU within a node

One FIFO queue would make a short request wait 200 s behind 200,000 processes with 1 ms slices. Each worker
therefore has a queue per account, and serves the account with the least decayed CPU time. It checks every
100 µs. `bench/local/fairness.scm` with 200,000 busy processes on 2 workers gave a p99 of 0.49-0.50 ms for
the whole request on a quiet machine, and 3.3 ms on the shared one.

## CPU between the nodes of a machine

The OS shares a core equally between nodes, so priority inside a node cannot displace a neighbor's batch work.

| Option | Assessment |
| --- | --- |
| A second worker pool at idle OS priority | Not built. A starved thread may hold a process lock or the node's lock, and any other program on the machine would stop batch work entirely. |
| `sched_yield` in batch work | Not built. Its effect depends on the kernel version. |
| One token per core in a shared file | Built. A token is a 20 ms lease in one word, so a killed or paused node cannot keep it. |

A token records its holder's recent usage, and a worker with less takes it over. 19 nodes on 4 cores of the
shared machine, 10 busy processes on each, a short request to 4 nodes, three alternating runs:

| | p50, ms | p99, ms |
| --- | --- | --- |
| No tokens | 14.0-18.7 | 34-56 |
| Tokens | 1.8-2.3 | 19-21 |

Wrong guesses: the first policy treated any process that ran for 100 µs as batch work, which stalled the tick
feeders for over a second under the fleet load. It also charged wall time, so `alate top` showed 1,599% for a
user whose nodes used 650%. The table was measured after both were corrected.

On a quiet machine the same benchmark gave p50 2.1-3.2 ms and p99 8.8-10 ms with the first policy, and p50 1.0-2.0 ms
and p99 18-22 ms after the corrections, which also run batch work in the OS's idle class. The worker that took a token
starved its former holder. Correcting that lowered p99 from 19-20 ms to 8.1-8.4 ms on the shared machine.

## Memory

An account's share is half of `--max-memory`, because a major collection copies a heap. A share of
(limit - others) / 2 was rejected: a runaway client would push an innocent large one over its share long
before reaching its own.

Runaway programs were tried with `--max-memory 256M`. Each row failed at first:

| Program | First result | Change | Result |
| --- | --- | --- | --- |
| Retaining frozen values, symbols, ports, datasets, task handles or names; growing a shared cell | 0.4-2.7 GB after 5 s | These have no single owner, so allocation is charged with a 64 s half-life. The main allocator is stopped while resident memory exceeds the limit. | `memory-limit` at 262-282 MB |
| Nested `async` | 1.1 GB | A task is charged 3 KB, its measured cost outside the heap. | limit error at 136 MB |
| Flooding another client's process that rejects the messages (64M) | the receiver was killed | Rejected messages count as backlog, and the sender is stopped at half of the share, which leaves room for messages in transit. | the sender ends |
| Ten caught stack overflows in a row (64M) | 43 of 120 ended the evaluation | A root process gets the error again unless it has grown by a quarter of the share since the first. | 0 of 60 |
| `spawn` after a caught stack overflow | refused, because of garbage | The heap is collected after the handler, and before a refusal. | works |

A second round had a client flood a 256M node with 2 workers for up to 20 s, on the shared machine. Figures are the
node's peak resident memory, one run each. Runs were ended at 1.5 GB.

| Endless loop | Before | Change | After |
| --- | --- | --- | --- |
| `register!` | 322 MB, no error | The entry is charged until it is removed. | limit error at 76 MB |
| `group-join!` | 733 MB | Likewise. | limit error at 99 MB |
| `async` on the server | 246 MB, no error | A task is charged until it finishes. | limit error at 163 MB |
| `job-submit` of jobs that keep 800 KB | 1.5 GB | Each job has its own account, so the keeper limits their sum per user. | limit error at 142 MB |
| `job-submit` with large results | 985 MB | Likewise. | limit error at 141 MB |
| `dataset-put!` of integers | 325 MB | A dataset counts 1 KB more than its value. | limit error at 182 MB |
| `open-input-file` | no other client could connect | A share of the descriptors per account. | limit error at 7,500 of 20,000 |
| Remote `spawn` | 149 MB to 1.5 GB | Refused processes arrived faster than they exited. Running them first was not enough (641 MB to 1.5 GB), so the parent is stopped. | limit error at 122 MB |
| `async` from the client | 258 MB to 1.7 GB | The same cause. A refused attempt gets no process. | 152 MB; each `await` raises |

Symbols, string ports and timers already ended in an error, at 75-259 MB. Reading the code showed that a worker discarded
up to 256 KB of uncharged shared allocation whenever it changed accounts. The remainder now carries over.

A sender is throttled only while the receiver's backlog is shrinking. Throttling on length alone would slow a
program that queues a million messages on purpose, and would make a flood take minutes to reach its error.
