# Throttling nested maps

Ranges have since replaced the per-task start reports and the fixed window; see task-ranges.md.

A 3,000 x 1,000 nested map on two nodes ended in a limit error, and at times in false node-downs that ended another user's linked
processes. Every placed task became a process of about 4 KB at once, and the queue was first in, first out. So all 3,000 parents ran
before the first child, and three million children were live. Each scan of tasks, groups or owners then held the node's lock for seconds.

## Options

| Option | Assessment |
| --- | --- |
| Place at a fixed rate (the previous design) | The rate was per map, so 3,000 maps multiplied it. Deleted. |
| A window of unfinished tasks | Not built. Tasks that wait for each other deadlock, and 20,000 sleeps of 1 s take minutes. |
| That window, widened after each stall | Not built. A barrier and a slow task look the same, so the timeout is wrong for one of them. |
| A window of tasks that have not *started*, per account, depth and executor; deepest first | Built (`TaskPacer`, `TaskAdmission`). The deepest level never waits for another, so by induction none deadlocks, with no timeout. |

Strictly deepest first would starve a parent whose siblings poll for it with nested maps. Ageing by time would admit ten parents a
second however slow their children are. So a parent waits only for the deeper tasks that were waiting when its turn came.

Executors report starts 64 at a time and never on a timer, so a short map causes almost no extra frames. The window is 256.

Tasks that sleep start as fast as a core can run them, so memory needs a second condition. A fixed threshold would serialize the maps of a
client whose heap is already above it. A level may instead take half of what was free when it began.

## Results

Two nodes with 2 workers each on two CPUs of a busy 32-core machine, one run each. Another client made a `call` every 2 ms; its p99
was 2-3 ms with no load. `--max-memory` was 2G, and 6G for the first "before".

| Workload | Before: outcome, peak MB, other client's p99 ms | After |
| --- | --- | --- |
| 3,000 x 1,000 | limit error after 7 s, 1,840, 1,039 | 11.8 s, 22, 8 |
| 30 x 30 x 30 x 30 | limit error, 579, 181 | 3.1 s, at most 38, 7 |
| Binary tree of depth 18 | no result in 15 s, 630, 58 | 9.2 s, at most 38, 8 |
| 300,000 elements, two runs | 1.6-1.7 s, 172-226, 28-31 | 0.9-1.1 s, 12, 4-7 |
| 300 maps of 640 | 1.2 s | 0.8 s |
| 20,000 sleeps of 1 s | 1.10 s | 1.08 s |

## Wrong guesses

- Any attempt that ended was taken as progress, which restarted the wait for memory. At the limit each refusal did so, and 500 queued
  attempts were refused at one per 9 s. Only an attempt that has run counts now.
- The executor served its frames in rotation, so that a small map would pass a large one. Each result brought a new frame of one task, which
  starved the first window: an error in element 200 of 3,000 was raised after 9.5 s. A level is now first in, first out, and only the pacer rotates.
- Bounding the queue was to remove every long hold of the lock. An endless loop of `async` whose tasks block still delayed others by
  up to 312 ms, because the dispatcher's tick visited every group and the client tracker every owner. The tick now takes steps, and
  accounts count their owners. That took the p99 on one CPU from 30 to 12 ms. The slowest request is still 284 ms, for a reason that was not found.

## Not solved

A busy worker still starts a task in one of four time slices, so that tasks that spin for each other make progress. Long tasks
therefore share the core by the hundred, and those that grow after their start can together exceed the share. So a 20 x 100,000 map,
whose parents each build 25 MB of tasks before the first child arrives, still ends in a limit error at 256M.

## Heartbeats behind work

The second cause of late heartbeats is independent of tasks. A poll applied all received packets in order, and each peer may have 1 MiB in
flight, which is tens of thousands of spawns. A thread for heartbeats alone would need a second copy of the channel state, and would
report a deadlocked node as live. Instead a poll works for 0.5 ms, reads only the headers of the remaining packets, and queues them fairly by source.

With 100 clients spawning in a loop on a node with one CPU, another client completed 28 tasks in 10 s before (the slowest 1.9 s) and 145
after (0.7 s), in one run each. Neither run had a node-down. One long hold of the node's lock, such as cancelling 200,000 running tasks, still delays heartbeats.

## Current rules and thresholds

While computing tasks keep its workers busy, a server runs only a few tasks of each map per worker, so that they finish in order. If none ends for 3 s, or 20 s in a job, it starts all.
Outside a job it does so too once more than 128 wait, or 64 per worker, since they would delay the client's other maps.

Further tasks wait while the running ones have taken half of the share that was free, or while large results are in transit or not yet added. Large tasks that keep every worker busy
also pause the smaller ones. A wait for memory ends once no task has finished for 10 s (for a new task, 10 minutes on a node with no idle worker), and a task that then does not fit gets a limit error, no earlier than 2 s after its arrival.
`async` waits while 1,024 calls of its client on that node have found no server with room.
