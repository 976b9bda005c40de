# A server that had missed a leave failed every group lookup

- **Found by:** The simulator (seed 8514 at 95220151). A model developer traced it. Not reproduced on real nodes.
- **Symptom:** `group-members` raised on every node for an unreachable node whose last member had left while most servers reached it.
- **Cause:** One server had been cut off from that node before the leave, and still named it as a host. A lookup could not tell which server's knowledge was newer.
- **Fix:** A node's announcements carry a version, which increases with each first member of a group. Replies give the version of each host, and
  of each unreachable node without members. A lookup does not need a host that some server knows to be empty at the highest version.
  A confirmed join has a higher version on one of the servers that answer.
- **Cost:** A wire change: 8 bytes in each announcement and for each host in a reply, and an entry for each unreachable node that has had members.
- **Limit:** A join that a server learned through a relay or an import has no such version. If that server misses the leave, lookups still raise
  while the node is unreachable, for at most 5 minutes.
- **Tests:** `ServerThatMissedALeaveFailsNoLookup`, which failed before, and `ServerThatMissedASecondJoinHidesNoMember`. Seed 8514 passes at 95220151 with the fix.
  `NewServerThatMissedALeaveFailsNoLookup` is an expected failure for the limit.
