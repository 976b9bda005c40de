# Group join during partition not listed

- **Found by:** an independent model tester.
- **Symptom:** `group-join!` returned on a server that was cut off from the other servers, and told a client. `group-members` on
  the other side returned an empty list.
- **Cause:** A join told only the servers that its node reached.
- **Fix:** While a server is unreachable, a node's first join of a group, or the arrival of its first member, asks every reachable
  server and client to relay that. The other side then raises node-down. The last leave is relayed too, with a version, because
  relays can reorder the two.
- **Cost:** During such an outage, that join sends a request to every peer, and waits up to 3.5 s more for one that has failed
  unnoticed.
- **Fix without such a peer:** No message can pass, so one side must refuse. A join raises node-down unless half of the machines that may be
  alive know of it, and a lookup needs more than half. The tie favors the join, so that the loss of one of two machines ends no process that
  is restarted on the other and joins. Machines are counted, not servers, so that the loss of a large one of three refuses nothing.
- **Cost of that:** After the silent loss of one of two machines, lookups of every group raise for up to 5 minutes. A join on an isolated node raises.
- **Limit:** After 5 minutes, each side takes the other for dead.
- **Tests:** `tests/cases/messages/group_join_during_partition_not_listed.py`, `GroupScenario.JoinReachesTheOtherSideThroughAPeer`,
  `JoinOnAnIsolatedNodeIsNotConfirmed`, `LookupOnAnIsolatedServerHasNoResult`, `EvenSplitConfirmsJoinsAndFailsLookups`, `tests/cases/messages/isolated_group_join_is_not_confirmed.py`
