# A group lookup omits a member in rare simulator seeds

- **Found by:** The simulator, in 13 of 100,000 seeds at a73d1194. A model developer traced them. Not reproduced on real nodes.
- **Symptom:** During a partition or after a restart of every server, `group-members` returns a list without a confirmed member.
- **Origin:** Probably no regression: 95220151 made the simulator's check stricter. All 13 seeds also fail without the lookup rule of 3abb9396.
  Ten also fail without those of c4ceea28, and the other three have causes that do not involve them.
- **Causes:**
  1. A split divides the servers of one machine. That machine counts for the join's quorum on one side and for the lookup's on the
     other, so the quorums share no server (629354, 640547, 651262, 668145, 683582).
  2. A server counts itself in its lookup's quorum, but reads its own table of hosts only if it is the registrar (620506, 651500).
  3. A server counts in the quorum if the registrar has cached its records, which do not include its table of hosts (620585).
  4. A node announces that it has no members as soon as the last one departs. A caller that does not reach that node misses the
     route, and the destination does not list the member yet (625667, 677950).
  5. A migration does not wait for a quorum. The member moves within one side of a split, and the former node then exits (689275)
     or servers join the other side (642274).
  6. The member was on a client during the lookup, [after every server had restarted](bug-cluster-restart-omits-client-group-members.md) (606560).
- **Fix:** For cause 2, count the caller only if its own hosts have answered. For 3, start the lookup again once it needs a quorum.
  For 4, count a departed member until the destination has published it.
- **Cost:** While a server is unreachable, a lookup asks every server directly, and can raise on a server that has missed a leave.
- **Still open:** Causes 1, 5 and 6. Counting a machine only with most of its servers would remove cause 1, but one paused server of a
  machine with two would then cost that machine's vote.
- **Tests:** `JoinKnownOnlyToTheCallerFailsItsLookup`, `CachedRecordsDoNotCountTowardsAQuorum` and
  `MemberInTransitFromAnUnreachableServerFailsLookups`. Seeds 629354, 639096, 640547, 651262 and 701934 show cause 1.
