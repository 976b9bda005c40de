# Where a job's hops lose time on the servers

## Problem

In [the third run](where-the-time-goes-3.md), half of a desk VaR's executors started after 23-31 ms, although a round trip took 1.3.

## Method

A temporary build wrote the time of every frame, urgent packet, task start and task exit to one shared file. The host's load was 40 to 140 on 32 cores, so only paired figures mean anything:
old and new ran at the same time with the same jobs, and a change is the mean difference of the logarithms of their latencies, with a standard error of about 2%. There were two loads:

- **Serial:** 8 machines of one node, a round trip of 8 ms, and five desk VaRs a second, 150-180 per run.
- **Scaled fleet:** 3 machines of 19 nodes on 4 cores each, 200,000 ticks/s, a batch job and the background loads, with no added delay.

## What a hop costs

From the sender's frame to the end of the receiver's handler, in the scaled fleet, p50 / p90 in ms:

| Frame | Urgent | Batched by the router |
| --- | --- | --- |
| A range, from the client | 2.5 / 25, with those of the batch job | |
| A range, between servers | 1.7 / 7.2 | 4.0 / 7.7, of batch work |
| Results, to the client | 0.4 / 2.4 | 2.1 / 7.3, of batch work |
| The confirmation of a cached read | 0.2 / 1.7 | **2.0 / 4.0; 41% of them** |
| Its reply | 0.3 / 3.1 | **2.2 / 3.3; 38% of them** |

So tasks do not wait for the router's batch, as ticks do, and no entry waited for the catalog in the traces that I read. A range's time includes the definitions before it: a client's first job has 70-100, which take its entry 28 µs each and an executor 11.
Batch work did not slow a serial desk VaR on two machines of 19 nodes (p50 47 without, 42 with), and ticks did a little (53, and 57 with both); those are single runs.

The servers' 110 ms of CPU per desk VaR have no large item: about half is Scheme code and built-ins, 22% polling and frames, 4.5% the ends of tasks and 4.4% the loop compiler.
A parent with a nested map costs about 0.2 ms, and an `async` around one 0.4.

## Each change by itself

| Change | Effect, one figure per run | Kept |
| --- | --- | --- |
| Confirmations of cached reads have the urgency of tasks, for the first 100 ms of a demand. They shared 50 packets/s with all cell operations. | Scaled fleet, jobs with a setting over those without. What-if: 1.42 to 1.29, 1.31 to 1.33, 1.34 to 1.25. Desk VaR: 1.34 to 1.13, 1.33 to 1.39, 1.28 to 1.22. | Yes |
| A nested task's other holder costs the mean round trip of the probes, besides 2 ms. | Serial: nested maps -4%, -7%, -1%; `async` +4%, -1%, +6%; sub-books +3%, -1%, -1% | Yes |
| The machine's memory is read every 20 to 250 ms, depending on the room, instead of every 20. A read holds the node's lock for about 0.2 ms. | From 6.1% to 1.0% of the servers' samples, in two profiles with different shapes | Yes |
| A first window of 512 KB instead of 128, where datagrams pass | Serial: -4.9%, -3.2%, -2.7%, with the previous row | No |
| The entry sends its ranges before it starts its own tasks. | The packets leave 0.2 ms earlier at p90. | No |
| A time slice of 0.2 ms for the router | Not distinguishable from the noise, as [before](executor-priorities.md) | No |

**The first window** costs a capture or an executor's results of over 128 KB one round trip, and a client rarely uses a connection twice for that. The larger one is a minimum in `ConnectionWindow::get_size`. Eight machines behind 1 Mbit/s had no timeout with it, in one
upload and one download. But an overdue heartbeat on a new connection would wait behind four times as many bytes, and a test bounds exactly that. At a round trip of 1.3 ms the gain would be about 1%, which does not pay for the margin.
A checkpoint after each burst would let smaller bursts prove a fast path. That was not built.

## Not built

Each needs a change of the protocol: naming a capture that the entry has sent instead of pushing it again, hedges that the entry starts, and placing an `async` by the dataset that it will use.
Loops of 300 to 600 `async` took 49 ms at the median, against 29 for the same jobs as nested maps, and are many of the slowest desk VaRs.

## Wrong guesses

- I expected the router's batching and the wake-ups of ticks to delay every hop. Only the frames that nobody had classified as a task's were batched.
- I expected a few hot functions on the path of a range. The largest, five lookups of each dataset's name in trees, is under 4% of a wide job's CPU.
