# Tasks: placement, claims and hedging

## Problem

A desk VaR must finish within 500 ms in the minute when a machine dies silently, but a failure is
only declared after 3.5 s. So a task has to be started again long before anyone knows that its first
attempt is dead, and an outside effect must still never happen twice.

## Claims

The caller's node decides. An attempt may cause effects only after a permit, and granting one
cancels the task's other attempts. Three cases needed more than that.

| Case | Options | Choice |
| --- | --- | --- |
| A nested task causes an effect | Claim only the inner task; or claim the chain of parents first | The chain. Otherwise a rerun of the parent repeats the inner effect. |
| A task finishes and leaves processes behind | Claim before returning the result; or defer the decision until the parent is decided | Defer. A child that has sent its answer and is about to exit is such a process, so claiming would make ordinary fan-out jobs unrepeatable by a race. |
| A task spawns on another node | Treat the spawn as an effect (the first version); or let that node join the attempt | Join. The node kills the processes if its epoch with the caller ends before a decision. |

A job has no caller. Replicating a "claimed" flag to the backup is not enough: in a partition the
runner picks a new backup while the old backup takes over, and both claim. A run therefore claims by
binding a write-once directory key, which a minority cannot do.

The simulator found a wrong first version here. After a partition healed, the old runner was refused
the claim and recorded the job as lost, and a client that asked it was told that a job which had
succeeded had failed. A refused run now follows the run that holds the claim, and a keeper tells the
partners that it replaced how the job ended.

## Placement

All tasks of a map are sent at once, in one frame per node. A window per node was considered and
rejected without measurement: tasks that wait for each other would deadlock, and each refill costs a
round trip, of which a what-if can afford about five. Imbalance is corrected at the end by hedging a
backlog from its far end.

The reported load says only whether a node has other work, not how much. CPU is shared per client, so
130 queued batch tasks delay a desk task no more than one does.

## The directory

Binding asks the registrars one after another. Asking them in parallel is two round trips faster, but
two racing puts can then each win at one registrar, which poisons the name for good.

Holders repair their own datasets. In the first version a lookup returned the first answer that had
any entry. After the loss of a machine, 6 of 20 simulated datasets ended with three holders, because
a new registrar answered before every holder had announced itself to it. Maintenance, drops and
`dataset-nodes` now merge the answers of all registrars that reply within 200 ms. Task placement
still takes the first, since any holder will do.

## Current costs

A task's first effect costs one round trip to its caller, or two if it has processes on other nodes. While its node has other tasks of its client or job to start, the request waits up to 3 ms for theirs. Its first console output costs a round trip for each level of nesting.

## Current placement

Tasks fill the threads of one executor before they go to another. Tasks on datasets also queue on one holder for about 2 ms, and nested ones for a round trip more, if executors have measured that their code is fast (`task_placement.h`), and move after 250 ms if it is not.
An entry distributes three jobs per core at a time, of which one may be from a backlog (`flow_limiter.h`).

Among four executors or more, one whose timers are late, or whose interactive tasks wait for workers, tells the others and its clients that it is **congested** (`congestion_monitor.h`). They then prefer other holders, relays and entries.
