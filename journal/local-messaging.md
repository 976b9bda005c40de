# Local messaging, second round

## Problem

After [the first round](scheduler.md), ping-pong, the ring and spawn-reply-exit were 3.3-3.6x Erlang against a
target of 4x, and fan-in on 8 workers was 0.6x. Twelve patterns that nothing had been tuned on
(`bench/local/patterns.scm`) were written first. In single runs they were 0.4-2.9x Erlang on one worker, and a
server with 100 clients was half as fast on 4 workers as on one.

## Method

The machine has no hardware counters. Instruction counts come from single-stepping a worker with `ptrace`, with the
clock frozen by a preloaded `clock_gettime`; without that, the trace is all periodic service. Gains on one worker
are ratios of CPU seconds of consecutive builds that ran at once on one CPU, three times. Consecutive builds also
contain unrelated changes, some of which added instructions to these paths. Figures for 4 workers are from a
machine with a load average of 40 to 270.

## Roofline

The core runs at 3.0 GHz. An atomic exchange takes 7.6 ns (23 cycles), a clock read 33 ns, `pause` 37 ns and
`membarrier` 20 µs. A message needs 2 atomic operations (46 cycles), and a short process 9 (207 cycles).

| Instructions | After the first three changes below | After the fifth |
| --- | --- | --- |
| Ping-pong message | 1,070 | 830 |
| Ring message | 940 (after the fourth) | 640 |
| Spawn, reply, exit | 2,370 | 1,830 |

1,070 instructions in about 270 cycles is 4 per cycle, so the path is bound by instruction count.

## Changes

| | Change | Gain over the previous build |
| --- | --- | --- |
| 1 | `BlockAllocator`: free lists up to 8 KB that pass between threads, also for heap chunks | 0.91-0.97x on ping-pong, ring and spawn; this build also first had spare workers. It is for frees on another thread, which were not measured alone. |
| 2 | A shallow stack is saved as its live words; started and resumed procedures become hot | Ping-pong 1.05-1.09x; `state` 1.20-1.26x |
| 3 | `SmallGraph`: up to 64 words are copied without `GraphCopy`, and unpacked by a bit mask | Spawn 1.08-1.09x; ping-pong 0.97-0.99x |
| 4 | Send buffers, a flat watch table, prefetch of a woken process's frames, one lock per unbuffered send | Fan-in on 8 workers 4.5-4.7 to 17.6-24.3 million/s, and 500,000 cold processes 1.7-2.6 to 3.4-4.2 (quiet machine; with 1-3 and 7). Ping-pong unchanged. |
| 5 | A frame that stops where it last did reuses its header; `recv` of one variable makes no entry; flat lists and closures are written in place; an unobserved exit locks once | Ping-pong 1.20-1.35x, ring 1.24-1.47x, spawn 1.19-1.26x |
| 6 | A waiting `call` drops its request; cheaper `down` messages and relocation; a reply skips the table lookup | Server 1.38-1.50x, monitors 1.10-1.18x, 100 records 1.07-1.08x, ping-pong 1.00-1.04x |
| 7 | Short activations are stolen at most every 500 µs | Spawn on 4 workers 1.4-1.7 to 3.1 million/s; ticks 1.9-4.3 to 5.2-5.7; 1,000 pairs 35-37 to 31-34 (two runs) |
| 8 | A lock wait counts as 16 short activations | Server on 4 workers 0.83-1.02 to 1.21-1.37 million/s; 1,000 pairs and fan-in unchanged |
| 9 | Parameter reads and `call-with-values` compile inline | 9.2-9.4 to 1.6-3.7 ns (Chez 1.7-3.6); 15.7-16.1 to 5.5-9.0 ns (Chez 3.7-5.8) |

The parts of one row were not measured separately. On a quiet machine, alternating, and without change 8:

| Million/s, median | Before | After | Erlang |
| --- | --- | --- | --- |
| Ping-pong | 9.3 | 15.0 | 2.8 |
| Ring | 10.4 | 16.5 | 3.1 |
| Spawn, reply, exit | 3.6 | 4.4 | 0.95 |
| The same, 32 workers | 1.4 | 4.1 | 0.34 |
| Fan-in, 8 workers | 4.6 | 20.4 | 7.5 |
| Server | 1.14 | 2.25 | 0.75 |
| Ticks to 1,000 processes | 4.4 | 4.5 | 2.0 |
| Ticks to 500,000 processes | 2.2 | 3.1 | 0.67 |
| Processes that return 250 floats | 0.76 | 0.76 | 0.27 |
| 20,000 sleepers (Erlang's 1 ms timer resolution may bound it) | 2.84 | 2.73 | 1.65 |

The worst adjacent pairs of runs were 4.2x Erlang for ping-pong, 4.8x for the ring, 3.75x for spawn and 1.5x for fan-in.

## Send buffers

A buffer that is private to the sender needs no atomic operation. It was rejected: a long builtin would delay its
messages, a migrated receiver would need them rerouted, and a message could overtake the burst that caused it. Instead
the receiver links its open buffers, and every other delivery drains them. Only one case of causal order is lost: two
senders that are both in a burst, and that synchronize through a cell. Order between two processes always holds.

The first version had a spin lock per buffer, and gave 10.7 million/s on 4 workers with 36% of the profile in lock waits.
Publishing an index instead, and allocating the batch before the receiver's lock, gave 18.3 and 19%.

## Wrong guesses

- That changes 1 to 4 would reach the target. Together they left ping-pong at 10.4-11.3 against 9.2-10.7 million/s.
- That a general small copier could replace the special case for flat lists. It costs about 125 instructions per
  ping-pong message, against 60 for writing a list in place, so both exist.
- That the rate of activations alone shows whether stealing pays. Contention slows activations, which then seem
  long enough to steal: hence change 8.

## Not built

- Locks biased to the only busy worker, revoked by `membarrier`. Atomic operations are 25% of ping-pong's profile, but
  only one worker would gain, and each access by another thread would cost 20 µs.
- Keeping the claim on a suspended sender while its receiver runs. It would remove both atomic operations from a request
  and its reply, but the watchdog would need `membarrier` to take the claim back.
- Profile-guided optimization, which would double the build.
- A large message is copied three times: to scratch memory, the message and the heap. `memmove` is 60% of sending 1,000 floats.
- An error from a builtin is a C++ exception, and catching one takes 3-5 µs against 0.4-0.7 in Chez.

## After 0.3.0

The features of 0.3.0 cost messaging 10-20%, and views added a lookup to every send. Profiles of ping-pong and `call` show no single cause: the process-local lookups of a send and a `recv`
are 7%, the test for a map's throttle 1.4%, and the rest is spread over the inlined activation, whose two atomic operations are 9%. Those lookups are now skipped inline for a process that has no
process-local value and no extension.

| CPU seconds of three builds at once on one CPU, three times | 0.3.0 | Before | After |
| --- | --- | --- | --- |
| Ping-pong | 1.61-1.67 | 1.65-1.74 | 1.57-1.64 |
| Ring | 1.18-1.25 | 1.12-1.17 | 1.12-1.18 |
| `call` | 3.07-3.18 | 3.30-3.36 | 3.30-3.37 |

So the loss against 0.2.0 is **not** won back, and `call` is 6% slower than in 0.3.0, in `attach_reply_reads`, `attach_views` and `accept_watch`. A node-wide flag for "no process has a view" would remove the lookup
for the main process too. It was not built, because a view can arrive inside a migrated heap, and a missed one is a wrong answer.

## Current rules and thresholds

A burst of messages to one receiver collects in the worker's send buffer, which every reader of that mailbox drains first. An idle worker steals processes from a busy one, but only twice a millisecond while their activations are shorter than 2 µs.
