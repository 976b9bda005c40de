# A group lookup omits a member in rare simulator seeds

- **Found by:** The simulator, in 13 of 100,000 seeds at a73d1194. Model developers traced them. Not reproduced on real nodes.
- **Symptom:** During a partition or after a restart of every server, `group-members` returns a list without a confirmed member.
- **Origin:** Probably no regression: 95220151 made the simulator's check stricter.

The seeds are those of a1f25c63. The fixes change the timing, so the scenario tests of `group_scenario_test.cpp` are the evidence.

## Fixed

| Cause | Fix | Cost | Test |
| --- | --- | --- | --- |
| 1. A split divides the servers of a machine, which then counts in the quorums of both sides (640547, 651262, 668145, 683582). | With under half of the servers, only whole machines count. | Joins and lookups raise if most servers and a part of most machines are unreachable. | `SideWithFewerServersConfirmsNoJoinAndFailsLookups` |
| 1b. Each side has exactly half of the servers, on most of the machines (629354, 639096, 647645). | With exactly half of over two servers, a lookup needs most machines whole. | Lookups raise on both sides. The simulator had required the join on one side and the lookup on the other to succeed, which no implementation can do without the omission; it now excuses that lookup. | `EvenSplitHidesNoMember` |
| 2. A server counts itself in its lookup's quorum without reading its own table of hosts (620506, 651500). | It counts only if its own hosts have answered. | A lookup can raise on a server that has missed a leave. | `JoinKnownOnlyToTheCallerFailsItsLookup` |
| 3. A server counts if the registrar has cached its records, which do not include its table of hosts (620585). | The lookup starts again once it needs a quorum. | While a server is unreachable, a lookup asks every server. | `CachedRecordsDoNotCountTowardsAQuorum` |
| 4. A node announces that it has no members as soon as the last one departs (625667, 677950). | It counts the member until the destination has published it, or for 500 ms after the arrival. | None measured. | `MemberInTransitFromAnUnreachableServerFailsLookups` |
| 5. A member migrates within the smaller side of a split, and its former server is restarted (689275). | A lookup then needs the servers that became unreachable within 7 s of that one. | The group's lookups raise while one of them stays down, for up to 5 minutes. | `RestartOfAFormerHostHidesNoMemberThatMigratedInAPartition` |
| 6. The member is on a client, and every server has restarted (606560). | [Servers save the clients](bug-cluster-restart-omits-client-group-members.md). | See there. | See there. |

The first fix of cause 4 had no 500 ms limit. The destination's reply waits for a server that has just failed, and a crash of the source in
that time made lookups raise for 5 minutes (623087, 626436, `CrashOfAFormerHostDuringAPauseFailsNoLookup`).

## Still open

Each test is an expected failure. Each attempt was coded, removed the omission in that test, and was undone.

- **A server joins the half of an even split that missed a join** (`NewServerInAnEvenSplitHidesNoMember`; 642274). The same holds for a server
  that knew of the join, and is restarted on the other side. Attempt: a lookup does not count a server that appeared after another was
  reported down. 9 of 1,500 seeds failed with that message: a server that is restarted while another is down loses its vote.
- **The destination of cause 5 is a client** (`RestartOfAFormerHostHidesNoMemberThatMigratedToAClient`). Attempt: the lookup also needs every
  known client. `RestartOfAHostWhileAClientSleepsFailsNoLookup` failed: after one crash and restart, any sleeping client fails the group's lookups.
  Cause 5 also remains if the former server reports its own exit before the destination has relayed the arrival.
- **The partition lasts over 5 minutes** (`LongPartitionHidesNoMember`). Attempt: a server is never abandoned. Two scenario tests and 3 of 1,500
  seeds failed, because lookups never recover from the loss of one server with members. The other nodes get the same packets after a power
  loss as in the partition. A list must omit the members in the first case and have them in the second, so only an error without end is right in both.

## Two seeds in which the simulator's check is wrong

Both report "a lookup on a connected node failed", and in both the manual requires the error. The check is unchanged.

- **667588:** The lookup reaches 4 of 8 machines. The check also counts a ninth server, which joined 5 ms before the end of that 3 s lookup.
- **693044:** The caller is isolated, but reaches servers that joined later, and a reset has ended a part of the isolation. It does not reach n1,
  which has members. The check excuses only a host that a fault has named.
