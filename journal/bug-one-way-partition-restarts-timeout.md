# A one-way partition restarted the failure timeout

- **Found by:** the simulator's check of every wait, in about 1 seed in 2,000. A model developer traced it.
- **Symptom:** a cell operation or a held request raised node-down up to 7 s after a one-way partition had begun.
- **Cause:** the node that received nothing timed out first, and its probe ended the epoch at the other node. There the peer did not count as
  unreachable, and the next queued request started a new timeout.
- **Fix:** a node that learns of the end of an epoch from its peer keeps the duration for which the peer has confirmed nothing.
- **Cost:** if that duration is near the timeout, the peer has 700 ms to answer in the new epoch, instead of 3.5 s.
- **Test:** `EndpointTest.TimeoutDoesNotRestartWhenThePeerEndsTheEpochInAOneWayPartition`.
