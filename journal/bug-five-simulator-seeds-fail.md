# Five of 140,000 simulator seeds fail

- **Found by:** The simulator: seeds 800000-839999 at 7486a687, and 900000-999999 at ddefd9cf.
- **Symptom:** 826318: a put or a drop fails despite a quorum. 828233: a reachable process is reported as node-down. 927018: a group member is omitted. 931304 and 957825: a lookup fails on a connected node.
- **Cause:** A model reviewer traced 927018 to `LossOfTheSavedClientsHidesNoMember`: the member was on a client when every server lost power, and simulated servers save no clients. The others are not traced. The first two also fail at a1f25c63. The last two have the symptom of 693044, in which [the check is wrong](bug-group-lookup-omits-member-in-rare-seeds.md).
- **Fix:** None was attempted.
- **Cost:** None.
- **Test:** `SeedsWithOpenViolationsKeepEveryPromise`, an expected failure.

## Seed 828233, traced

The simulator of release 0.3.0 was relinked with a log line for each send, notice and report. **No message was lost silently.**

- The target was on a client that was paused from 2.0 to 8.5 s. Its sender migrated, and had sends refused on three nodes between 5.5 and 8.9 s. Each raised at the sender. The pair's only accepted signal was delivered.
- Each of those nodes kept a notice of a missed message. The target then migrated twice, and a notice waits 2 to 4 s at each hop.
- Two notices arrived together at 15.4 s, and the target raised. The third took a stale route and arrived at 17.6 s, 9 s after the outage: the violation.

So the report repeats a true one, late. The checker allows that for a process that has been on the workload's own client, and this was the other client.

**Not fixed.** A node cannot tell a repeated notice from that of a later outage, and dropping the latter would leave a `recv` waiting for ever. A fix needs an
identifier of the outage in each notice, and the last one in the process's migrated state. Forwarding without the delay would only narrow the interval.
The checker was left as it is. `MissedMessage.IsReportedOnceIfBothProcessesMigrate` is the expected failure, and replaces the test named above.

A later attempt stopped at the design. A notice is redundant if its send failed before the process was last told, and every notice passes through the client, so the client could compare the notice's
age with the arrival time of the last one, on one clock. But that clock stops while the client sleeps: a failure during the sleep would seem to precede an earlier report, and its `recv` would never end.
Remembering reports only at the node that made them has the same flaw, and a notice can bypass that node. A sound rule needs a causal order, such as one round in which the client collects the notices
of all servers before it tells anyone. That is a new protocol, whose failure would be a hang, against an explicit and true error that comes late in 1 of 140,000 seeds.
