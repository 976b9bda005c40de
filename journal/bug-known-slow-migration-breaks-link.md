# A link broke when both ends migrated

- **Found by:** An independent model tester.
- **Symptom:** One end took over 3.5 s to move while the other moved too, and both were killed with `node-down`.
- **Cause:** The `kMoved` notice waited at the former node for the frozen watcher, and the watch timed out meanwhile.
- **Fix:** Before an unconfirmed watch fails, its node asks the former node to reply once it holds no signal for the
  watcher.
- **Cost:** One more round trip, only for a watch that is unconfirmed after 250 ms.
- **Test:** `tests/cases/migration/known_slow_migration_breaks_link.py`.
