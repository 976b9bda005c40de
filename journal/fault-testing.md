# Fault testing on real processes

The simulator runs the protocols under model processes. It does not run the scheduler, the codec, proxies, the router or TCP.
`tests/faults/run.py` does. It was written from the documented behavior, by a model that had written none of the runtime.

## Decisions

| Question | Chosen | Rejected (by reasoning, not built) |
| --- | --- | --- |
| Where is the history kept? | A flushed file on the machine of each process. It survives SIGKILL and partitions. | Sending events to the client: the events just before a fault, which matter most, would be lost by the system under test. |
| How is the network partitioned? | A network namespace per host, and blackhole rules in a gateway namespace. Real TCP retransmission and backoff take part. | TCP relays: they acknowledge what they drop, so the sender's TCP timeout never fires. |
| How are killed workers replaced? | They are not. Work comes in rounds of a few seconds, each with new processes and objects. | Supervisors, whose restarts the checkers would have to model. |
| How is linearizability checked? | Every written value is unique: positions for counters and logs, zones for registers. O(n log n). | A general search, which is exponential in the operations with an unknown outcome. |
| How are two runners seen? | Each process numbers its events. Two copies record different events under one number. | |

Limits: a swap is checked as a read and a write in one interval, plus the rule that no value is replaced twice. For a migrating
process or a task, any recent fault explains a node-down, because its nodes are unknown. A write with an unknown outcome can hide
a doubled addition on a counter, though not on a log. Delay and loss are injected only on real machines, because the development
kernel has no netem.

## Does it detect bugs?

`test_fault_checkers.py` gives each checker valid histories and 71 invalid variants. In addition, real nodes ran with one protocol
safeguard disabled:

| Disabled | Violations |
| --- | --- |
| Loss marks | 2 gaps, 1 silent loss (40 s) |
| Order behind a held signal | 83 reorderings, 4 blocked processes (40 s) |
| Bouncing after the snapshot | 106 gaps, 6 lost processes, 108 others (40 s) |
| Settling a route before it changes | none in 40 s; with bursts, 343 reorderings (100 s) |
| Final commit | none in 40 s; 1 double runner in 100 s of partitions and pauses with three times the processes |

The first workload slept between messages, so a sender rarely had two in flight. Half of the senders now send bursts of 40.

## What it found

No message or proxy operation was doubled, reordered or lost silently. The defects were in jobs, datasets and drains.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `job-result` returned, `job-log` lacked lines. | A leaving runner finished after its backup had taken over. The backup joined the two logs, and its own new backup reported `running` forever. | The final record has the whole log and reaches the displaced backup. A leaving node discloses no result. |
| A stored job or dataset "does not exist" during a partition. | The minority selected registrars that had never seen the name. | Without a majority, an unknown name raises node-down. |
| "Every holder is lost", with no fault. | The node became a holder while its own lookup was in flight. | Only an earlier successful lookup implies a loss. |
| A read after a completed put can get "does not exist" (seen in the code, reproduced in a unit test). | It joined a lookup that had been answered before the put. | Late callers get a second lookup. |
| A confirmed dataset became permanently unreadable: "bound to two different values". | A failed put had left a reservation at one registrar. | Only two stored values conflict. |
| On real machines, 2 of 1,200 shards were found lost and 4 jobs failed when a machine was killed 28 s after 4 nodes of another. | Repair was paced for the loss of a whole machine: 19 s per shard and node. | In two steps: see "Results". |
| In a rolling restart, 42 of 1,986 senders to self-migrating processes got node-down. | A process had migrated to a node after its drain. Peers treated the leaving node as down, and cached a lookup from before the process left again. | Late arrivals move first (5 of 1,960), and peers keep routing to a leaving, drained node (0 of 4,771). `LateArrivalAtALeavingNodeStaysReachable` fails without the second fix. A test in `test_drain.py` runs the whole case, but does not isolate the first. |

After a 3.4 s partition of one pair, a migrating sender stayed paused until 5.4 s after the heal. See migration-and-simulation.md.

## Results

The last 11 runs on one shared machine had 459 faults, 4.2 million operations and no violation.

On 8 machines of 4 cores, 150 nodes carried the fleet load and 4 clients of this test for about 215 s. Each run had 13 faults:
four partitions, delay, 2% loss, and pauses and kills of routers, nodes and machines. Clock offsets were subtracted by a script
that is not in the repository.

| Commit | History violations | Slowest report | Fleet jobs: wrong / failed / all | Shards lost of 1,200 |
| --- | --- | --- | --- | --- |
| d2abdb4 | 0 | 3.71 s | 0 / 4 / 4,820 | at least 2 |
| d628473 | 0 | 3.72 s | 0 / 36 / 4,830 | 5 |
| 15c1b5e | 0 | 3.71 s | 0 / 4 / 4,716 | 1 |
| 15c1b5e with the last fix below | 0 | not recorded | 0 / 0 / 4,805 | 0 |

Every failed job named a lost shard. The schedule kills 4 nodes, restarts one of a second machine 18 s later, and kills a third
machine 10 s after that. Since d628473 the repair pace depends on the number of recent failures, but that number included nodes
that came back from earlier partitions and pauses. It now counts only those that are still gone. That fix has had one run, and `Repair.IsNotSlowedByNodesThatHaveComeBack` fails without it.

## Wrong alarms

- Receivers "vanished": links are two-way, and the workload's receiver did not trap exits.
- A process that migrated inside `call-with-output-string` got a node-down from its own port. An open string port stays on the old
  node, as a file does. The recorder no longer uses one.
- A `send` raised 5.4 s after a fault had ended. It was the required report of an earlier loss, by a process that had been paused.
- The first run on real machines showed 24,837 ordering violations with an assumed clock error of 50 ms. Send and receive times
  of messages showed that the clocks differed by up to 126 ms. The same history has no violation with 130 ms, nor with 5 ms after
  each machine's measured offset is subtracted. The report now says when the history contradicts `--clock-error`.
