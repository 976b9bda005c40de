# A checkpoint needs a proof that the rest of the job has ended

## Problem

A checkpoint has only the main process and the finished results, so nothing else of the job may exist outside the unfinished elements. The runner asked each reachable server for the job's live processes, and took
"none was found" for "nothing is outstanding". Four cases showed what that search misses: a spawn in transit, a message of an exited worker in transit, a task that has no process yet, and a server that is silent.
Each gave a wrong result or a failed job after a later drain. The stall check and the presence of a job on a node had the same blind spot for messages.

## Options

Only the last was built. The others were rejected by reasoning, so they have no measurements.

| Option | Why not |
| --- | --- |
| No checkpoint after any remote process or surviving task | Right, but one helper process at the start would cost a job of eight hours all its checkpoints. |
| Each spawn, task and message is counted at the job's node | Frames for each message and spawn of every job, including those that end within 5 s. |
| Counters of sent and received processes, summed over the nodes | One lost spawn or crashed node leaves the sum unequal for the rest of the run. |
| A barrier for all signals of each server | A backlog for another user's sleeping client would block checkpoints for 6 minutes. |
| Termination detection per attempt, on demand | Chosen. |

## Design

Before a job's first effect, every process of it belongs to an attempt without the permit, and each node that has one already tracks that attempt until its caller decides. So the state was there.
An executor now also records the nodes to which it has sent a process of the attempt, and counts arrivals and departures. A node is *active* for an attempt while it has a process, an unfinished nested task, a
finished one that has not terminated (which it checks recursively), or an undelivered signal. Such a process can signal only its parent and children on other nodes, so a signal is attributed by its target, and sending counts nothing.

The runner asks the known participants, follows the destinations that they name, and needs two consecutive rounds with the same participants, all inactive and with equal counts. A silent participant is an obstacle.
One that has exited is replaced by all reachable servers, because a drain may have moved a process whose join is still in transit. After 5 minutes a silent participant of a finished task counts as gone,
because the runner then cancels that attempt. A terminated attempt is forgotten on every node, which also frees its records before the job's end.

A migration is covered by the source until its commit, and by the destination while it has any prepared snapshot.

The checkpoint also lists the job's remote pids, so that a signal to a former worker is no outside effect in a resumed run, and says whether the run had lost a process. Only then does a resumed run check for stalls.

## Wrong guesses

- **"One round is enough if each node names its destinations."** A worker can return to a node that has answered already. The simulator shows it when `TerminationSecondRound` is removed.
- **"The permit flag of a spawn can be read before the node's lock."** The child could leave without the permit while its executor recorded nothing.

## Cost

A job without remote processes or survivors sends nothing, as before. Otherwise a checkpoint takes two requests per participant, where it took one per server. A worker's server that never returns and is never replaced
ends the checkpoints of that run.

Three alternating runs of each executable, on three nodes of two threads and a saturated machine. CPU time and traffic are summed over the nodes and the client. The new one also has the record of winners and the open scopes of finished tasks.

| Per task | CPU before, µs | CPU after, µs | Bytes before | Bytes after |
| --- | --- | --- | --- | --- |
| 2,000 maps of 10 | 43-54 | 47-54 | 109-110 | 109-110 |
| A map of 1,000,000 | 3.7-4.2 | 4.1-4.4 | 40-42 | 41-42 |
| A map of 50,000, each with a remote spawn | 13-16 | 14-18 | 131-134 | 134-136 |
| 10,000 calls of `async` with an effect | 51-69 | 40-59 | 496-527 | 492-506 |
| A job with checkpoints, and 30,000 tasks that each leave a remote child | 24-25 | 29-31 | 228-239 | 282-286 |
| Per job, for 500 with a sum of 100 | 2,064-2,295 | 2,111-2,420 | 4,738-4,838 | 4,859-5,078 |

Only the job whose tasks leave children differs clearly: each such task is named in two rounds of requests. The requests are batched, so it sends 0.17 to 0.21 packets per task, against 0.16 to 0.19.

## Tests

`JobCheckpointModel.OmitsNoProcessTaskOrSpawn` runs seeded chains of workers, tasks and orphans under pauses and slow links, and compares each checkpoint with a global count. It fails without any one of three safeguards.
