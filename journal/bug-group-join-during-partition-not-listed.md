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
- **Not fixed:** If no peer reaches both sides, the other side omits the member
  (`GroupScenario.JoinOnAnIsolatedServerFailsLookups`, an expected failure). No message can pass, so either the join or every
  lookup of every group must be refused while a server is unreachable. A quorum of servers for both would refuse them for 5
  minutes after the power loss of the larger of two machines, and a daemon's join would raise. It was not built.
- **Tests:** `tests/cases/messages/group_join_during_partition_not_listed.py`, `GroupScenario.JoinReachesTheOtherSideThroughAPeer`
