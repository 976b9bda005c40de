# Five of 140,000 simulator seeds fail

- **Found by:** The simulator: seeds 800000-839999 at 7486a687, and 900000-999999 at ddefd9cf.
- **Symptom:** 826318: a put or a drop fails despite a quorum. 828233: a reachable process is reported as node-down. 927018: a group member is omitted. 931304 and 957825: a lookup fails on a connected node.
- **Cause:** A model reviewer traced 927018 to `LossOfTheSavedClientsHidesNoMember`: the member was on a client when every server lost power, and simulated servers save no clients. The others are not traced. The first two also fail at a1f25c63. The last two have the symptom of 693044, in which [the check is wrong](bug-group-lookup-omits-member-in-rare-seeds.md).
- **Fix:** None was attempted.
- **Cost:** None.
- **Test:** `SeedsWithOpenViolationsKeepEveryPromise`, an expected failure.
