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

## Simulating the other protocols

The random scenarios first ran only routing and migration, with a model in place of transfers. Each node now runs every protocol, and
a seed draws a subset of six workloads. Combining moved from `src/node` to `src/cluster` for that. The proxy protocol and reference
listing showed no fault. The rest did:

| Failing seeds | Bug | Fix |
| --- | --- | --- |
| 355 of 2,000 | Executors tracked the attempts of a job without effects for good | Forget an attempt with no dependents; otherwise claim at the end |
| 27 of 2,000 | A registrar that missed a withdrawal kept the entry | The announcer remembers such registrars |
| 1 of 2,000 | Just after a partition, a stored name "did not exist" | Most of the asked nodes must know that they are its registrars |
| 5 of 10,000 | **A job's effect happened twice.** Both sides of a new partition counted a majority, and used different registrars | Votes of arbiters that are fixed at submission |
| 4 of 10,000 | A client kept a record that no surviving server had | It returns newer records |
| 2 of 10,000 | A map raised `not-applied` after another of its tasks had an effect | `unknown` |
| 2 of 10,000 | A job never started, because its runner was briefly down | The backup returns to the runner |
| 2 of 10,000 | A holder left in favor of a crashed one; a paused holder missed a drop | The remaining holders confirm; review after an epoch |
| 2 of 10,000 | A blob was rejected: one dependency was released while another downloaded | Take each when it arrives |
| 1 in about 7,000 | A report took over 5 s while the watcher kept migrating | An overdue watch pins it for 1 s |
| 1 in about 55,000 | One crash lost a confirmed job | Confirm once both keepers have it |
| 1 in about 55,000 | After a repeated submission each keeper waited for the other | The runner's id breaks the tie |
| 3 of 100,000 | A replaced backup reported `running` for good after the runner's drain | It asks the other keepers |
| 1 of 100,000 | An isolated server confirmed a job that only it kept | That needs a majority |

A majority of all servers would also protect a claim, but it costs a request per server, and a minority counts as a majority after
5 minutes. It was not built. Three of the fixes were wrong at first, and the simulator showed each within a minute: a late claim made
a backup report a job without effects as lost, two keepers exchanged a final record endlessly, and the backup's query put a job back on
a drained node.

**The slow migration.** On real nodes a sender had stayed paused for 5.4 s after a partition. The first guesses were the 4 s resend
period of decisions and TCP backoff, and partitions of two nodes showed nothing. With two machines of three nodes, 4 of 900 seeds had
pauses of 1.5-3.2 s after the heal. The sender's held message needed a segment. The receiver had been told to fetch it from an earlier
recipient whose own definition was lost, and that node waited 3 s for it. With 500 ms, no pause in those seeds reaches 1 s. The rest
of the 5.4 s may be reconnection; the real case was not run again.

**Switches.** They were a byte comparison in the executable. With 93 of them, the tests instead compile `src/cluster` a second time.

**A route to a crashed client (4054029).** A process had left a client, which then crashed. Clients are not gossiped, so 39 s later a
server still sent to it. That is a lack of progress, not a silent loss: the check counts deliveries, and such a send ends in node-down.
A node now probes the clients that its stored routes name. A pid whose *home* is a crashed client has no stored route, and still costs
one timeout. A lookup before each send to an idle client would cover that too. It was not built, because an isolated sender would
wait for two timeouts, which exceeds the 5 s for a report.

**A client listed a crashed incarnation (2064410).** A server refuted its down record, reached only a client with that, and crashed.
The other servers already had it as down, so they reported nothing more. A client now forwards each record that makes a server live
to its subscriptions, and the servers then detect the crash.

Both fixes change the interleaving of their seeds, so the evidence is a scripted test for each that fails without it. With both, seeds
5,000,000-5,014,999 passed.

**Each run of 100,000 new seeds found more.** One had 10 failures. Two of them were a gap in the model, which did not make a client without
servers contact its seed again. The next three runs had 6, 6 and 4.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 4031545 and three more | Each drain used up one retry of a waiting job query | Only an attempt with unchanged keepers counts |
| 4079407, 2070230 | A drop skipped a holder that was down only in the caller's view | Registrars pass the drop on |
| 6009871 | **A job's effect happened twice.** After two of five arbiters exited, two of the other three granted a second claim | A majority of the original arbiters, or all that remain |
| 6052333 | A keeper released a former partner that had become its partner again, which deleted the job | It keeps its current partner |
| 6082404, 6096099 | A caller resumed from a pause, and the epochs that had ended meanwhile used up a task's 8 reruns | Those do not count |
| 6024466 | A monitor failed while its watcher was frozen, and the destination needed a second timeout | The source forwards the report |

Each fix has a scripted test that fails without it.

**The run at 7c61602.** Seeds 7,000,000-7,099,999 (3 to 8 servers), 500 seeds with 20 servers, 10 with 150 and 2 with 1,000 run 49 million messages, 8.4 million
migrations, 21 million cell operations, 3.6 million tasks and 416,000 jobs. None gives a wrong answer, an unreported loss or a
repeated effect. Four fail to make progress after several faults (explained in [silent-failures.md](silent-failures.md)):

| Seeds | Failure |
| --- | --- |
| 7043323 | A request gets no answer. |
| 7060998, 7071339, 7073802 | The lists of members do not converge. |
