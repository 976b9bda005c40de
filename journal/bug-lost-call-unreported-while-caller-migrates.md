# A lost call was not reported while its caller migrated

- **Found by:** an independent model tester.
- **Symptom:** a `call` was lost in a partition, and its target then migrated. The error came only once the caller had stayed on one node for 4 s.
- **Cause:** the end of an epoch failed only the watches whose target was still at the peer. The others waited for the timeout of an unconfirmed watch,
  which restarts at each arrival of the watcher.
- **Fix:** the end of an epoch also fails the watch of each lost request that no notice has confirmed elsewhere. An arriving watcher's unconfirmed watch
  fails at once if the node that owes the notice is down.
- **Cost:** such a watch no longer survives an outage that ends within that timeout.
- **Rejected:** carrying the timeout's age in the snapshot. After a slow migration it would expire while the notice is still held for the frozen watcher.
- **Test:** `tests/cases/migration/lost_call_unreported_while_caller_migrates.py`, and in `OverlappingFailures`,
  `LostMonitorFailsWithItsEpochAlthoughItsTargetHasMoved` and `UnconfirmedMonitorFailsAlthoughItsWatcherKeepsMigrating`.
