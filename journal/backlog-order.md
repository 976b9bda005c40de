# The order of a backlog, and other rare simulator failures

A seed replays only on the commit that it ran on, so each fixed cause has a scripted test. Commit 6d67f3b is not in the history: a rebase
made it 01b587c.

## Redelivery reordered messages

Seed 34887, on a branch of 9f4deb6, reported a gap that the sender was not told of. The first guesses were wrong: the run has
no migration, so 904389b is unrelated, and nothing was lost. A trace from gdb breakpoints showed deliveries in the order 1, 2, 3, 0.
A backlog is in the order in which losses are recorded, and two paths recorded them out of send order.

| Path | Fix | Test in `Redelivery` |
| --- | --- | --- |
| Gossip reported the node down while message 0 was unacknowledged. The lookup failed the held messages 1 to 3, and the epoch ended up to 1.25 s later. | The hold first waits for the acknowledgement or the end of the epoch, as for a route change. | `HeldMessageFollowsAnUnacknowledgedOne` |
| A send to the process's own unreachable client joined the backlog while an earlier message was still held. Found by reading. Seed 30101934 of 038a3c1 reported a gap, and passes with this fix alone. | It queues behind the hold. | `MessageToAnUnreachableClientFollowsAHeldOne` |

Rejected for the first path:

- Inserting a sent message ahead of the unsent ones. Message 0 can also bounce or be refused, and each would need its own rule.
- Giving the backlog up. An exited sender's messages would be lost in silence.
- Ending the epoch at once. That fails the other services' work for a node that may refute the report.

The first scripted tests passed without the fix, because the epoch ended before the gossip arrived. The test now asserts that it has not.

## A store stayed full in the catalog

Seeds 30013635 and 30068724 of 038a3c1 left a file with two replicas. In the first, a partition and a full disk overlapped, and the
store's record kept zero free bytes after both had ended, so no repair selected it. A partition can give a store two leaders, and each
compared a measurement only with what it had itself published. A leader now compares it with the record that it last read.

## A holder kept a dropped dataset

Seed 31002620, on a branch of c84c407, left a dropped dataset in a holder's memory after a power loss. A holder took every record
that its store's leader assigned as confirmed, but the leader may lag behind a drop that precedes the start of the holder's watch.
An assignment now carries the leader's revision, and the holder reads the catalog if that is too old. Reading every assigned
record would be simpler, but costs one read per dataset and holder at each restart. Instead the leader commits a barrier when a
holder's watch has started, so its revision is usually recent enough. The effect on restart time was not measured.
Decommissioning counted the barrier's key as an unreadable record with a replica on every store. It now skips that key.

## A member on a leaving server was not listed

Seed 30060163 of 038a3c1 still failed once a leaving server announced its members. The server skipped those that it had informed
while gossip listed it, and they had not recorded it as a source. It now informs them again.

## A group listed a former member

In seed 33163720 of 6d67f3b, a member migrated to a client just after a split, and left its group there. An arrival does not wait for the
client's announcement, and the client had no subscribers, so the leave returned at once. The registrar on the other side did not know
the client, and used its copy of the former node's records for up to 1.5 s more. The leave of a migrated process now waits for the
announcement, as a join does. Test: `LeaveOnAnUnannouncedClientOverridesAFormerNodesRecord`.
A more general wait has since [replaced this one](former-group-members.md).

## A read outlasted its record

In seed 33045443 of 6d67f3b, the read of a job's result overlapped a crash. Meanwhile the record went from revision 45 to 71, and two of its
three replicas moved to other stores. A failed `read_file` now looks the record up again, and repeats the read if the revision is higher.
Test: `ReadSucceedsIfTheReplicasMoveAfterItsLookup`. `DatasetLoader` calls `read_content` with its own record, and does not get this retry.

## A drain did not wait for a held request

In seeds 33022812 of 6d67f3b and 40068054 of 4faf2e6, a holder sent a request just before it received the notice of the cell's move, and
the former home exited without having handled it. The first guess was packet reordering, but two scripted tests of that passed without
a fix: a channel ignores an acknowledgement that arrives out of order. A trace of 40068054 showed that `Transfer` held the request at the
holder while the home downloaded one of its blobs, so the request was not yet in the channel.

A notice now has a reply, which the holder sends once the former home has answered its requests for those cells.
Test: `DrainWaitsForARequestThatIsHeldForABlob`. The drain still does not wait for a node whose registration has not reached the home,
and which learns of the move only from a forwarder.

## A live process was unreachable

In seed 60053202 of 02e1b91, three of six restarted servers had no record of any former server, 30 s after the clients had reported
those as down. They had missed the flood while they joined, and the anti-entropy checksum covered only live records. A send to a pid of a
former server then timed out, instead of asking the registrars. The checksum now covers every record.
Test: `DownRecordReachesAServerThatMissedItsFlood`. Seed 32056942 of aac7c5c had the same faults and report, but was not traced.

In seeds 31005670 (a branch of c84c407) and 33095805 (6d67f3b), the pid's home was a client that had stopped before the sender's node started.
A node now asks the registrars before its first signal to a client with which it has no channel, which costs one round trip. A lookup alone
would let an isolated watcher wait for two timeouts in turn, so the client is watched meanwhile. Tests: `StoppedClient`. Rejected:

- Sending during the lookup. If the route has changed, the outcome of that message is unknown.
- Listing exited clients in an admission. The list has no bound, and omits those that crashed.

## A node that was not a holder kept a dropped dataset

In seeds 60004321, 60068626 and 60098497 of 02e1b91, a node had loaded a dataset whose drop preceded its watch. Only a holder read an
unconfirmed record again. Any other node tried to hand its copy over, which fails after a drop. It now reads the record after a handover.
That fix moves the schedule, so the diagnosis was checked with a variant that acts only after 60 s: all three seeds pass with unchanged
operation counts. Test: `AreReleasedByANonHolderThatLoadsThemAfterTheirDrop`.

## The member lists did not converge

In seed 33063366 of 6d67f3b, one of three servers was reported down during a split, and both others restarted before it refuted that. It
probed only their former ids, and they did not contact a server that their admission listed as down. The first live server now probes those.
Resolving the addresses of down members was rejected, because another cluster with the same secret may have taken the port.
Test: `MergesWithADownServerThatKnowsOnlyFormerServers`. `Joiner` gives the transport their addresses, which no test covers.

## A read reported a drop that a put had undone

In seed 61055094 of d07b8ac, a server's watch caught up after a partition. It reported a drop, which failed a waiting read, although the value
had been put again before that read started. A read now confirms a load's "dropped" in the catalog.
Test: `AreFoundByAServerThatLearnsOfADropFromBeforeTheLatestPut`. A first test, with a real partition, failed with the fix too:
just after it ends, a read may raise node-down.

## Three failures in the 102,400 seeds from 62000000

These ran on a branch of 298e4bf.

| Seed | Cause | Fix | Tests |
| --- | --- | --- | --- |
| 62055062 | A group member left a draining server, which exited 25 ms later. A lookup discarded that server's cached forwarding record, and the registrar's copy of the destination was older than the arrival. | The lookup restarts. The registrar may also drop the server first, so a drain waits until the arrival is published. Waiting only for subscribers failed the test: a client must also have announced itself. | `LookupRestartsIfASourceExitsWhileItsCachedRecordsAreInTransit`, `DrainWaitsUntilTheRegistrarHasTheArrival` |
| 62072742 | Power was lost before any store's first tick, at 500 ms, had recorded it in the catalog. One restarted machine confirmed a put with one replica, and then lost its disk. | A server registers its store when it joins. If that transaction fails, the store still counts only from its leader's first measurement. | `AreNotBoundByOneMachineAfterAPowerLossJustAfterTheJoin` |
| 62082761 | An isolated server missed the only flood of a client's exit, and kept a prepared snapshot from it. | A server resends the last 512 exits to one that is reachable again. | `ClientExitReachesAServerThatWasIsolated` |

## Open

In seeds 30054828 of 038a3c1 and 33139019 of 6d67f3b, a request got no answer in time: after a power loss on all servers, its client rejoined only
when the simulator next gave it the new servers, 40 s later. A real client retries its seeds every 3 s. `is_seeking_server` has since been added for
that case, but neither seed replays with it.

The 102,400 seeds from 63000000 ran with all of these fixes, on a branch of 01e984c. As an experiment, they also checked the 5 s limit on
reports after every crash, not only under a single fault. Both findings have since been [fixed](overlapping-failure-reports.md).

| Seeds | Report | Finding |
| --- | --- | --- |
| 31, such as 63001863 | A failure was not reported within 5 s | In 13 of the 14 inspected, the watcher was on a client that knew the target's node to be down, and still held the signal, presumably for a lookup whose registrars had failed too. A lookup has no deadline before its first reply. 63085191 had no hold, and was not diagnosed. |
| 63049774 | The member lists did not converge | A client kept three live servers as suspect, which every server listed as alive. A suspect is still used. Not traced further. |
