# Tasks that bump a counter and print a line, and nested maps

## Problem

The target is a VaR that takes at most 1.5 times as long if each of its blocks adds to a counter and prints a line. `bench/main_job/progress_cost.py --nodes 2 --machines 2 --machine-cores 3` runs each job both ways.
It began at 1.60 and 1.50 for a desk VaR (two runs), and 1.69 and 1.55 for a what-if. All figures here are from a machine with a load average of 60 to 110 on 32 cores.

The floor is three further round trips after the last task has computed (claim, addition, write), and three suspensions per task.

## What was tried

journal/task-ranges.md had found no frame builder in the profile, and concluded that batching was useless. That profile was of empty tasks, which all block within one flush. With 100 µs of work per task, each request had its own packet.

| 500 tasks of 100 µs, two servers | Packets from the servers | Server µs per task | Client µs per task |
| --- | --- | --- | --- |
| Silent | 9-11 | 102-107 | 1.7-1.9 |
| With reports, before | 582-594 | 127-130 | 19-20 |
| With reports, after | 130-142 | 122-126 | 11-14 |

- **Claims wait while the account has unstarted tasks on the node**, for at most 3 ms (`ClaimBatcher`). The permits then arrive together, so the additions and writes that follow are bunched with no delay of their own. It lies outside the protocol, for which the task only reached its effect later.
  Waiting whenever the workers are busy was rejected: beside another client's batch job, a lone task would pay it. So was delaying each operation, which would slow a task that prints in a loop.
- **Writes that are posted before one flush share a request**, and neither a claim nor a write takes the node's lock on its worker. With empty tasks, where the first change does nothing, that took the server from 18.7-19.2 to 13.4-16.1 µs, and the client from 6.3-6.5 to 4.7-5.1.
  One request in flight per port, as for cells, would have added up to a round trip to each write.

| Time with reports over time without, median | Desk before | After | What-if before | After |
| --- | --- | --- | --- | --- |
| Loopback, three alternating runs | 1.61, 1.62, 1.50 | 1.44, 1.49, 1.41 | 1.70, 1.77, 1.71 | 1.50, 1.52, 1.57 |
| A round trip of 3 ms, one run | 1.64 | 1.58 | 2.27 | 2.32 |
| As a job, one run | | 1.51 | | 1.67 |

An earlier pair of runs gave 1.50 and 1.49 for the desk. Shapes whose nested maps cross nodes stay at about 1.8, because a claim takes a round trip per level.

I expected more. The servers' CPU ratio fell only from 1.49 to 1.41-1.47, so packets were mostly the client's cost. The rest of the profile is flat, apart from the collection of a task's nursery at its first suspension, which is a fifth of the overhead.

## What stands in the way

On a network with round trips of 3 ms, the three round trips alone are about half of a silent desk VaR. Two could go, each by changing a documented rule: a write that does not wait for the console would report its error late, and an effect that carries its own claim works only if the cell's home is the caller.
Granting claims in advance would fail tasks that have had no effect when their node is lost.

## Nested maps are not inline

A nested map of one local task costs the server 26-30 µs with its parent, of which about 9 are the two tasks. Its profile has no peak: 12% in the built-ins, 19% to submit it (7% placement), 6% to start its range, 13% to return its result, 6% for tracking the parent, and 6% waiting for the node's lock.

The bound on any design is the same job with `spawn` in place of its nested maps: 0.91 of the time and 0.90 of the CPU for a desk VaR, and 0.89 and 0.82 for a what-if.

| Option | Assessment |
| --- | --- |
| Call the procedure in the parent's process | Wrong: a task has its own pid, mailbox, caches and read-only captures, and tasks may wait for each other. |
| Hand the range from the dispatcher to the executor, without a route | Saves about 16% of such a map, so under 2% of a VaR, and hides the attempts from placement. |
| Run the tasks outside the protocol, and submit those that need it | Could approach the bound. A task with an effect would compute twice, unless its attempt can be created while it runs, and admission, drains and stall checks would each need a second path. |

None was built.
