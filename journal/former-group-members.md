# A group listed a member after its leave had returned

Seed 40038084 of 4faf2e6 reported "a former member is still listed". A trace from gdb breakpoints showed this sequence, while nodes A and B
could not reach each other:

1. A member migrated from C to A. C published the departure, for which nothing waited.
2. The member left the group on A. A had no subscribers, so the leave returned at once.
3. A lookup on B used its copy of C's records, which the departure had not reached yet. It skipped A, and with it the overriding tombstone.

The first guess, the final lookup, was wrong: a breakpoint in `History::check` stopped there, but its result was empty. Recomputing each lookup's
result from the trace found the right one.

Seed 33163720 ([backlog-order.md](backlog-order.md)) had the same cause: a leave was correct only if every lookup read its tombstone.
Its fix, waiting for the client's announcement, covered one of the reasons why a lookup may not.

## Fix

A leave now waits until no usable copy of a former node's records lists the member. The former node sends a confirmation to the destination once
its subscribers have applied the departure and its own arrival is confirmed, which covers a chain of migrations. If the confirmation is lost,
`ArrivalTable` confirms the arrival after `kFailureTimeout` (3.5 s), the bound on which any change of a cached record already relies.
This replaces the wait for the announcement. The tombstone stays, because an exit waits for nothing.

Each migration of a member costs one more frame per group, and an acknowledgement from each subscriber. The migration does not wait for them.
The effect on the duration of a drain was not measured.

| Rejected, without measurements | Reason |
| --- | --- |
| A lookup bypasses the cache while a source is unreachable | One failed server makes every lookup ask every node, and an unannounced client is no known source. |
| A leave always waits for the timeout after an arrival | It takes seconds in a healthy cluster. |
| The migration commits only after the departure is applied | One slow subscriber pauses every migrating member. |

## Tests

In `GroupScenario`, `LeaveOnAnUnreachableNodeWaitsForTheDeparture` and `LeaveWaitsForTheDeparturesFromAllFormerNodes` fail without the fix.
`LeaveCompletesIfTheFormerNodeCrashes` covers the timeout, and `ExitOverridesAFormerNodesRecord` the tombstone.
