# Repeated short pauses fail a large migration (open)

- **Found by:** A model developer, from an intermittent failure of `known_slow_migration_breaks_link.py`.
- **Symptom:** The destination of a 160 MB migration runs for 5 ms between pauses of 1 s, and `migrate!` raises
  node-down in most runs. The process and its links continue at the source.
- **Cause:** Heartbeats wait behind a window of 1 MiB. A destination that reads part of it between pauses echoes only old timestamps, so the source
  times out although data is being acknowledged. The destination likewise reads only old echoes, and uses up its grace ticks.
- **Partial fix:** An acknowledgement that reopens a full window postpones the timeout, as a stall notice does, and new bytes renew the grace after a stall.
  With 8 pauses and runs of 1 ms, 2 of 8 runs failed before and 0 of 8 after; with the case's timing, 1 of 8 and 0 of 8. `EndpointBacklogTest` shows it deterministically.
- **Cost:** While a slow peer reads its backlog, a one-way partition towards it is detected only by that peer.
- **Remaining:** A destination that sends nothing for 3.5 s, because one long step uses all of its short runs, still times out. A slow link is
  [another bug](bug-very-slow-link-fails-migration.md).
- **Failed attempt:** Growing the buffer of a partial frame by a factor of 64, and letting the heartbeat thread read a
  backlog every 200 microseconds, changed nothing: 16 of 20 runs failed before, and 10 of 12 after.
  Letting that thread answer the frames that a poll has taken but not handled did not help either: 1 of 16 runs failed before, and 5 of 16 after.
  With that, the 200 microseconds, and no delay after a poll, 5 of 32 failed.
- **Test:** `tests/cases/migration/repeated_pauses_fail_large_migration.py`, an expected failure. The link's test keeps
  its timing and its check, and accepts a migration that is not applied; version 0.2.0 breaks the link after both outcomes.
  `slow_link_migration_keeps_link.py` slows the migration by limiting the bandwidth instead, and requires it to succeed.
