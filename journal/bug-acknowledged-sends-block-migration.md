# A stream of `send/ack` starved a migration

- **Found by:** An independent model tester.
- **Symptom:** The process stayed paused until its senders stopped, and the drain timed out.
- **Cause:** The source waited until no signal of the process was unacknowledged, but the node sends acknowledgements,
  `process-info` replies and flow control in its name.
- **Fix:** Signals that are sent after the pause carry a header flag, and the wait ignores them. Freezing the process
  first would deadlock two processes that send to each other while both migrate.
- **Cost:** One header flag.
- **Test:** `tests/cases/migration/acknowledged_sends_block_migration.py`.
