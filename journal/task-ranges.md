# Ranges as the unit of the task protocol

## Problem

Each element of a map had a route on up to four nodes, an entry in the executor's table, a queue entry and two callbacks under the node's lock. A model reviewer measured 25 µs of
server CPU per element, 7 of them under the lock, and 16 threads were slower than one. A local process that is spawned and sends one result costs 1.0 µs, which is the roofline while each element is a process.

## Design

The identity of an attempt did not change: a task's serial and a number. So claims, adoption, resumption and the acceptance of partial sums kept their code and their fault tests.
What changed is that every container and frame holds sets of attempts, and that an executor creates the old per-attempt state only on demand.

| Question | Options | Choice |
| --- | --- | --- |
| How to name many attempts | Intervals; a hash table per flow; bitmaps of 64 serials | Bitmaps (`AttemptSet`, `AttemptMap`). A `dataset-map` over interleaved names gives each holder scattered indexes, so intervals degenerate to one tree node per element. Bitmaps also let placement deal neighbors to different executors at no cost, and bound what a malformed frame can name. |
| Who starts the next element | A loop in one process; a worker that takes a chunk; a credit that each process passes on when it begins to run | The credit (`TaskAdmission`). The successor is already in the run queue when an element blocks or is slow, so nothing has to detect that. Within a range it costs one atomic increment. |
| An element that needs its caller while another thread packs results | A lock per range; a state per slot | One byte of flags per slot. An attempt leaves its range by one compare-and-swap: finished, tracked or killed. |
| Where terms are added | An accumulator per worker; the worker that collects the slots | The latter. A `SumTree` is unusable after a shape error, and the caller must still get the terms to name both shapes. Collected indexes are also contiguous. |
| A large result of a map | Adopt the attempt, then send it; send it | Send it. The caller forgets its route, and the relays forget theirs once the frame is acknowledged. Only a result that waits for a segment is still adopted. |
| Flow control | A fixed window of 256; one that adapts | 128 per thread, growing up to 32 times while ranges start within a probe's timeout. 256 per round trip of 3 ms caps an executor at 85,000 tasks/s. |

A process that has started a child or a task always takes the tracked path, because its request may still be waiting in the node's queue of callbacks when it exits.

Consecutive calls of `async` in one flush share a batch, and each procedure travels as its element's argument. They stay separate groups at the caller, so awaiting and cancelling did not change.

## Results

One server and one client over loopback, on a machine whose load average was 90 on 32 cores, so only CPU times mean anything. µs per element, three alternating runs each.

| | Server before | Server after | Client before | Client after |
| --- | --- | --- | --- | --- |
| `parallel-sum` of 20,000, one thread | 7.6-8.4 | 3.9-4.1 | 2.6-2.9 | 1.1-1.2 |
| `parallel-map` of 500, four threads | 10.4-11.8 | 3.5-5.2 | 2.6-2.8 | 0.9-1.0 |
| 500 calls of `async` | 22-26 | 14-18 | 21-22 | 19-20 |
| A task with a nested map of one local task | 47-64 | 47-55 | 5.3-6.0 | 3.4-4.1 |
| A task that prints | 30-44 | 30-40 | 11-12 | 11-12 |

Coalescing by itself, in two alternating runs on two threads: the server went from 20-21 to 15-17, and the client from 21-23 to 14-15. The rest is a frozen segment, a hash and a pin per thunk.

## Wrong guesses

- I expected the protocol to be nearly all of the cost. With one thread it was half. The 25 µs did not reproduce here either; they probably include contention among more threads than four.
- A reserve in each window for new flows was to let a small map pass a large one sooner. The large map took the reserve too, and ranges then started out of order. Reverted.
- Releasing a window by the larger of two counts, started and finished, would never free it if some tasks finish before the start report and the others sleep. Routes keep the set of unstarted attempts.
- Frames for claims and adoptions were to be merged. Those of one flush already share a packet, and a profile of printing tasks has no frame builder among its first 20 symbols. Not built.

## What stands in the way

The target is 1.5 µs. The profile of the remaining 4 is flat: `malloc` and `free` about 20% (ten allocations per element), interning the element's `Owner` 10%, reading and placing the range 10%, and no
other symbol above 3%. The next steps are an `Owner` that is interned only when its attempt is tracked, and one allocation for the attachment, the exit callback and the throttle's handler.

A nested map over local data sends no frame, but still creates a group, a flow, a route and a range under the lock, and makes its parent a tracked attempt. Giving its range straight to the `RangeRunner`, and the group to
the dispatcher only when an element is tracked, would remove that. Scaling to 16 threads was not measured, for lack of idle cores.

Scopes fit in `AttemptBatch::context`, which is decoded once per frame. `RunningRange` has the arrival time, and each slot its start and run time, which is what a trace of tasks needs.

## Current rules and thresholds

Every frame names the attempts of a range by bitmaps. Each link carries a blob of code or data once, whichever client it is from. Blobs of up to 512 KB precede the tasks without a round trip. A result of over 1 KB goes straight to the caller of a map, so no relay copies it.
