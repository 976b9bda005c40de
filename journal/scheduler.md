# The scheduler and the local message path

This is the first round. [local-messaging.md](local-messaging.md) has the second.

## Problem

Local messaging must reach 4x Erlang/OTP, which is about 80 ns a message, and an idle process may use
512 bytes. The first version ran ping-pong at 3.8 million messages/s, and its profile was flat: apart
from the interpreter, no function had more than 7%.

## How it was measured

The development machine was shared. Runs of one binary gave 4.8 to 8.9 million messages/s, so alternating
runs could not resolve 10%. It has no hardware counters, and the executable did not start under callgrind.
What worked: run all variants at once, pinned to one CPU, and compare CPU seconds. They then see the same
noise. Ratios below are from three such runs unless stated.

## Roofline

An uncontended atomic exchange costs 8.3 ns here. A message needs two: the receiver's lock to deliver, and
the sender's to suspend. That floor is 17 ns. The rest is copying in and out, saving and loading a frame,
and five builtin calls.

## Design

- A process record is 256 bytes in an arena that holds nothing else. A lookup may therefore lock a stale
  pointer and compare the pid. A sharded map would add an atomic operation and a shared cache line.
- Links, requests and rare state are separate allocations. Links and monitors are a `std::map`, because
  the smallest flat hash table is larger than the whole process.
- `recv` unpacks a message into the heap and matches it with ordinary Scheme code. Rejected messages form a
  heap list, so migration and collection need no special case.
- A reply goes to the caller's request slot, not its mailbox. `call` is O(1), and a late reply finds no slot.
- A timer stays armed when its wait ends, and a spurious wake-up only re-executes a builtin. A loop around
  `after` thus touches the timing wheel once per timeout, and one wheel per node is enough.

## Changes

| Change | Gain in ping-pong | How it was found |
| --- | --- | --- |
| The sender claims a waiting receiver and runs it next: 2 atomic operations instead of 5 | 1.36-1.41x | removed from the final code |
| `send` looks the target up once, inline | 1.25-1.29x | removed from the final code, which also loses the direct push into the mailbox |
| A list of up to 8 atoms is copied without the graph copier | 1.13-1.14x | removed from the final code |
| Per-worker free lists for messages | 1.11-1.14x | removed from the final code |
| A single frame is saved by an inline loop | 1.10-1.11x | removed from the final code |
| Callers are spilled at every 64th suspension under them (now every 256th) | 1.10-1.12x; `call` 1.09-1.20x | added |
| No collection at a suspension if no root is young | not measured alone; it removed functions with 12% of the profile | |

| Change | Gain in spawn-reply-exit |
| --- | --- |
| After a process exits, its siblings run before the woken parent, for at most 100 µs | 1.7-2.2 to 2.2-3.4 million/s (alternating runs) |
| A new process is published without its lock | 1.05-1.06x |

The handoff slot has no atomic exchange of its own. The sender's lock, which the worker takes anyway at the
end of the activation, guards it. The watchdog takes that lock to free the receiver if the worker is stuck.

## Idle cost

An idle node used 0.16% of a core: 15 wake-ups a second at about 100 µs each. The watchdog now sleeps until
a process runs, the node collector does not wake a sleeping worker for a safepoint, and the client check
runs every 5 s when there is no client. Together these gave 0.07%. The watchdog's part was 0.03%.

## What did not work, and what remains

- Fan-in from 8 workers to one mailbox is slower than with 1 worker (2.5 against 5.3 million/s, shared
  machine). Half of the profile is waiting for the mailbox lock. Exponential backoff raised it from 1.8 to
  2.4-3.1 million/s. Per-sender buffers are the next step, and were not built.
- A later profile of fan-in had 64% in the lock's backoff. Three changes were tried and none was kept (shared machine,
  load average 37, alternating runs). Skipping the handoff's lock when there is a backlog: 2.6-3.7 against 2.9-4.0 million/s.
  A backoff that grows 8x a step to 4,096 pauses: 3.6-5.1 against 3.0-5.8, but spawn-reply-exit on 8 workers fell from 2.1-2.4 to
  1.7-2.0 million/s. Both, with a sleep after the fourth attempt: 5.0-5.7 against 2.9-4.0, but that only approaches the 6.0 of one
  worker, and a sleeping worker serves no other client.
- 8 pairs on 8 workers gave only 3.3x one worker, against 7.3x for 1,000 pairs. All 8 workers are busy, and the
  slowest pair sets the time. Giving a busy process's saved frames their own cache lines lowered the CPU time from
  4.7-5.6 s to 4.3-5.2 s, which is within the noise of the shared machine.
  A repeat gave 41-49 million/s, 5.6-6.8x one worker. Eight separate OS processes with one pair each ran at 6.8-9.8 million/s, so
  the machine's slowest core allowed about 55 million/s.
- A ring of 200,000 processes in random order takes about 1.1 µs a message. Prefetching the whole record before
  its lock gained 0-7%. Huge pages for records and heaps were not tried.
- A spawn and exit still take 10 atomic operations. Per-worker lists of an owner's processes would remove two.
- Wrong guess: that objects born marked need no tracing from the first instant of a node collection. A thread
  could gather a symbol before the cycle and store it in a new segment after. The cluster collector test
  failed 12 of 100 runs. Objects are now born marked only after the first safepoint: 0 of 200.
