# The order of a backlog, and other rare simulator failures

A seed replays only on the commit that it ran on, so each fixed cause has a scripted test.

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

## Open

| Seed | Report | Finding |
| --- | --- | --- |
| 30054828 of 038a3c1 | A request got no answer | After a power loss on all nine servers, a client rejoined only when the simulator gave it the new servers, 40 s later. Until then no registrar knew its process. The answer then arrived. |
| 31005670 on a branch of c84c407 | A live process is unreachable | The pid's home was a client that had stopped before the sender's node started, so the first send failed. The guarantees allow that, and the check does not. |
| 32056942 of aac7c5c | The same | It follows a power loss and a split. Not diagnosed. |
| 32051341 of aac7c5c | A cell operation failed during a rolling restart | The request was in flight when the drained former home exited, and raised node-down with the outcome `unknown`. That matches 33022812 above, but the seed was not traced again. |

With all of these fixes, on a branch before 01b587c, 6 of 163,600 seeds from 33000000 failed. They replay on 6d67f3b. Three are fixed above, and these are the others.

| Seed | Report | Finding |
| --- | --- | --- |
| 33139019 | A request got no answer | As 30054828: after a power loss, the caller's client rejoined only after the check. `is_seeking_server` has since been added for that case, but the seed does not replay with it. |
| 33095805 | A live process is unreachable | As 31005670: the pid's home was a stopped client, and a restarted server found the new route only 3.5 s into the check. |
| 33063366 | The member lists did not converge | Of three servers, n1 was reported down during a split, and both others restarted before it refuted that. It probed only their former ids, and the new servers do not contact one that their admission lists as down. A real node's `Joiner` resolves its seeds again while they are down, which the simulator does not model for servers. |

## The last sweep

At 02e1b91, 4 of the 102,400 seeds from 60000000 fail. None was diagnosed: 60004321, 60068626 and 60098497 ("the holders were not
reconciled"), and 60053202 ("a live process is unreachable").
