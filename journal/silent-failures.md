# Silence and untrue outcomes

Some programs hung or got wrong errors in ways that the guarantees allowed, so no checker had seen them: each loss was reported, but to a
process that could do nothing with it.

## A client that sleeps

A client that was stopped for 10 s waited for ever in `recv`. Its sender had either exited before the loss was detected, or died of
the node-down error. Its claimed and pinned tasks failed as `unknown`, although they had finished.

| Option | Verdict |
| --- | --- |
| Make the receiver's `recv` raise | Rejected. Any client's short-lived sender could then end a daemon's receive loop, and the work is still lost. |
| Do not end the epoch with a silent client; only fire its watches | Rejected on paper. It covers messages, tasks and cells at once, but every other service relies on "applied, or the epoch ends within 3.5 s" at both ends, and a daemon would block on a sleeping client's full channel. |
| Block `send` until the client returns | Misses the messages that were in flight in the first 3.5 s. |
| Resume in each of the three protocols | Chosen; see docs/internals/protocols.md. |

- **Messages.** Tagging a resent frame with its old position fails when the resend is lost too: it then needs a list of tags. Asking for
  receipts first costs one round trip, and a resent message is an ordinary one. The fast path gains one store per frame.
  The first design redelivered only for exited senders. Doing so for every sender that has not been told needs no hook at exit.
- The simulator found that a backlog hid a loss for 6 minutes if the target had migrated off a client that then crashed (seed 195).
  A parked signal now keeps the lookup going, and a new route gives the backlog up.
- **Tasks.** On waking, a client handles claims that were queued before the executor killed their attempts. It took those for
  effects. The executor's answer *not found* proves that no permit arrived. Attempts without a permit are still killed, so that a
  crashed client's map does not run for 5 minutes; the price is that they start again after a sleep.
- **Cells.** Retrying reads and `not-applied` writes is not enough: a write that was in flight is applied on waking, and its answer
  is lost. Only a process's requests to its own client wait, since for any other the 5 s bound matters more. At first only a task's
  did, and a spawned process that wrote a box before its `send` died of the error.
- **Sends that must raise**, such as a daemon's, still left the client's `recv` waiting. The client is now told on its return. The objection
  above does not apply, since no server's process is told. A sender that retries within 2 s cancels the notice, and so does a receipt.
- A stopped process sees a jump of its clock, but a suspended machine does not. The event loop compares `CLOCK_BOOTTIME` with it.
  That path has not been tried on a real laptop.

Two checks of the simulator changed with the rules. A message to the sender's own client may be undelivered while that client is
unreachable, and is checked again after the partitions heal. After a crash, the check for leaked attempts waits 5 minutes.

## A sending node that stops during the sleep

The backlog and the notices were only in the sender's node, so SIGTERM or a crash left the client's `recv` waiting.

| Option | Verdict |
| --- | --- |
| Replicate each backlog | Rejected on paper. It misses a crash in the 3.5 s before the epoch ends. |
| Make a drain wait for the client | Rejected. One laptop would delay each step of an upgrade by 5 minutes. |
| Move the messages in a drain | Not built. Receipts and fences are per pair of nodes, and a lost answer to the handover could double a message. |
| Move the notices in a drain | Chosen. A repeated notice is harmless. The price: a client that wakes after the drain, but before the stop, gets an error instead of the message. |
| A client that wakes reports a crashed server to all of its processes | Built (9421998), then removed. Nobody knows which pids that server had. In the fault test, one killed node during a client's pause ended 22 processes in `recv`, among them a port server that only had local senders, and the main program. On 150 nodes nearly every such report is needless. A crash of the sender's node now means what it means for a client that is awake. |

## A large message whose sender has exited

A refusal was only logged. A message with blobs now records its sender's client, which gets the report. The test of that found a
worse loss: a program that ended with a `send` of 10 MB exited before the transfer, with status 0. It now waits. The first version waited
in the session's destructor, after the node had stopped, and hung.

## A task whose child was killed

A node that lost the caller killed the task's child. If its join was lost too, the caller never knew, and the task waited for ever.
Making the spawner report the child's node fails for a claimed task whose permit is lost. The kill was not needed for safety,
since a process without a permit causes no effect. The node now keeps the child and repeats its join. After a crash of the caller that
no router reports, such a child runs for up to 5 minutes.

## Output of hedged tasks

Numbered writes mixed the lines of two attempts. Buffering output until the result would hide a long task's progress, and a claim
would forbid its rerun. The first write now makes the attempt and its ancestors exclusive. Such a task is not hedged, so on a paused
node it waits for the failure timeout instead of 50 ms.

## A forwarded proxy

The home dropped an exited forwarder's grant after 5 s, while the new holder was cut off. Keeping it for 5 minutes always would block
drains after each exit of a holder. The home instead probes every node that it knows, and keeps the grant while any is silent.

## Simulator seeds

| Seeds | At | Cause |
| --- | --- | --- |
| 7060998, 7071339, 7073802 | 3b9b738 | A client was cut off with some servers, which told it that the rest were down and then failed. It never tried the rest. The first fix left 7071339: the one join was lost with a stale epoch. |
| 7043323 | 3b9b738 | The same. The client had to answer a process that had left a crashed server, and reached no registrar. |
| 203, 260, 1332 | 03ee313 | After a restart of every server, a client that rejoined before it had tried all old ones listed those for ever. |
| 8003407, 8003889 | 9a24cdd | After such a restart, the new servers did not know that a pid's home was down, so a first send timed out. |
| 63 | ece5981 | The notice of a missed message reached a process that was frozen for a migration. It now follows the process. |
| 1105014 | 904389b | A process joined a group on a server that gossip had not yet announced, so a lookup omitted it. The join now waits until the other servers know that one. |
| 3101641 | 904389b | The check was wrong: the operations had followed their cell off the isolated node, and waited for the model's delays at its live successor. |
| 6037091 | 109281e | A job keeper that had left the cluster never handed over a job that it was not running. No other service listed anything. Not traced further, because keepers were being replaced. |

Any change alters what a seed does, so the fixes of the first two rows were confirmed on a copy of 3b9b738.
`stranded_client_test.cpp` scripts the first four.

## Tick processes without a final report

After a partition, 47 of 2 million sent none. A position ignored the `#f` of its last `try-send`. That send reports an echo that was
lost earlier, and only every 61st tick has an echo, so the loss mark was often still there. The benchmark now sends the report again.
This comes from reading the code; the large run was not repeated.
