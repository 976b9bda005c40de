# Known group members partial list

- **Found by:** an independent model tester.
- **Symptom:** `group-members` listed 2 of 3 live members, with no error, while one machine was cut off.
- **Cause:** Only the node of a member knew of it, and a lookup skipped unreachable nodes.
- **Fix:** Each node tells every server the hashes of the groups in which it has members, and a join waits for their acknowledgements. A lookup
  raises node-down if such a node has not answered, unless it has exited, left, been replaced or been down for 5 minutes.
- **Cost:** A power loss looks like a partition, so the groups with members on that node raise for up to 5 minutes.
  So do those of a sleeping client. A node's first join and last leave of a group send a frame to every server, and that join waits about
  3.5 s for a server that has just failed. While a server is down, lookups do not use the registrar's cache.
- **Tests:** tests/cases/messages/known_group_members_partial_list.py, and the `SilentNode*` and `IsolationOfAnyServer*` tests of `GroupScenario`.
  `MembersOnLiveNodesAreListed` and the simulator's group workload required the partial list after a silent crash, and were changed.
- **Not fixed:** The 5 minutes after a power loss. The other nodes receive the same packets as in a partition, in which the members are
  alive. A list without them is wrong in the partition, and a list with them is wrong after the power loss, so only an error is right in
  both. A restart of the node ends the wait. See also [a join in a partition](bug-group-join-during-partition-not-listed.md).
