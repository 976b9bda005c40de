# A slow snapshot delayed a failure report

- **Found by:** The simulator; see [the earlier sweeps](overlapping-failure-reports.md).
- **Symptom:** A watcher whose snapshot took 2.6 s to arrive learned of a crash after more than 5 s.
- **Cause:** The timeout that the destination inherited omitted the time in transit.
- **Fix:** If the vote takes 250 ms or more, the source follows its commit with the time for which each watched node has
  been silent.
- **Cost:** A new frame type.
- **Test:** `OverlappingFailures.FailureTimeoutRunsWhileTheWatchersSnapshotIsInTransit`.
