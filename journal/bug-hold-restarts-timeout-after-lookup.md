# A held signal waited for two failure timeouts

- **Found by:** the simulator's check of every wait, in about 1 seed in 50,000. A model developer traced it.
- **Symptom:** a monitor or request was reported about 7 s after both nodes of its target's move had failed.
- **Cause:** the signal was held for the old node, for its decision or a transfer. After that timed out, a lookup found the new node, which got a full timeout.
- **Fix:** the new node inherits the hold's age, as it already did after a route had settled.
- **Cost:** that node has 700 ms to answer.
- **Test:** `OverlappingFailures.HeldMonitorFailsWithinFiveSecondsIfBothNodesCrashAfterTheCommit`.

## Still open

In a one-way partition, the probe of the node that has timed out makes it reachable again. If a second partition delays the lookup for over 750 ms, the hold
then waits for another timeout. Inheriting the age during the lookup did not help, since the hold is not visited then. It showed in one seed, and has no test.
