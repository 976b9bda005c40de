# Routing, migration, and what the simulator found

The commit and rerouting rules had been model-checked beforehand, with small bounds and without time, links or monitors. The
simulator found no fault in those rules. Nearly every bug was in what the models had left out.

## Decisions

- **A decision is a route.** Commit is (destination, v+1) and abort is (source, v+2). A bounce, a lookup, a notice or a signal
  that names the version all have the same effect as the decision itself, so there is one code path for six cases.
- **Settling by search.** A process may leave only when its signals are acknowledged. A counter per sender would cost every
  message. Instead one pass over the retained frames serves all waiting processes.
- **Early signals** for a leased pid wait in the lease. A placeholder process in the scheduler was built too, and removed.
- **Lookups.** Per pid, a machine's crash would block each of 75,000 sends per second for a round trip. Per home, a drained node
  with 15,000 processes would cost each sender 360 KB per registrar every 3 s. Both are estimates. A registrar now lists a home
  with at most 1,024 migrated pids, and otherwise answers per pid.

## Bugs that the simulator found

| Failing seeds | Bug | Fix |
| --- | --- | --- |
| Nearly all | Inserting an empty range into Boost's deque moved a held signal onto itself and emptied it | No such insert |
| 169 of 1,600 | A watch followed its target, but the request or its answer was lost at the old node | The old node confirms each watch; an unconfirmed one fails |
| 270 of 12,000 | A watch failed while its holder was frozen, so the snapshot still had it; stale watches were re-added | Fail it only on abort; ask the process |
| 31 of 24,000 | A link broke at one end only; a migrating watcher forgot that its watch was unconfirmed | Echo the exit; carry both routes |
| 2 of 40,000 | A held `spawn-link` outlived its lease; an expired watch leaked | Fail or remove them |
| 1 of 40,000 | A report took 5.07 s, because the watcher migrated and restarted the timeout | Carry the elapsed silence |
| 1 of 40,000 | A lost notice of migration, which the first fix above had stopped resending | Resend it, without confirming |
| 1 of 32,000 | A resent exit of an old link removed the watch of a new one | Check that the link has ended |
| 2 of 120,000 | Signals for an exited node were dropped although the target had just left it; a repeated link leaked | Retry for 10 s; check the link |

After these, seeds 2,000,000-2,119,999 (3-8 nodes; 49 million messages, 12.6 million migrations) all passed, as did 800 seeds at
20 nodes and 32 at 150. Of 8 seeds at 1,000 nodes one failed: a single process was still serving 193 of about 700 `migrate!`
requests, in turn, when the 30 s for settling ended. The check now waits longer only while each second completes a migration.

Random seeds show the need for 14 of the 25 safeguards within 100 seeds. The other 11 have scripted scenarios. Five of those were
never hit in 1,500 seeds; the fence and the state version check need one side to end an epoch that the other has not noticed.

## Bugs that only real nodes showed

- A restored process did not count its watches, so removing one underflowed its memory charge.
- An exiting node did not send its delayed acknowledgements, so delivered messages would have been reported lost.
- Senders relied on a drained node's bounces, and lost messages when it was then killed. They now ask the directory.
- Two nodes that drained together moved a process from one to the other after it had reported being empty.
- A rolling restart under the main job failed a batch job as having begun an outside effect. The likely cause was that the drain
  moved a task's child, whose message to its parent then counted as one. Unclaimed attempts are no longer moved. In three later
  runs (6 nodes, the driver's default load, 895-898 answers each) no job failed and no tick was lost.

## Cost

In the simulator a pause is 1.5 round trips, or 2.5 with unacknowledged messages. Through a proxy with an 11.6 ms round trip, a
process that moved back and forth took 2.4-2.6: it waited for the notices of its own earlier departure. It now takes 1.5. Over
shared memory with spinning workers the round trip is 4.4 µs and a migration 18 µs, so there the ratio of 3 is missed.
