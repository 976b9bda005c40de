# A migration to a paused node fired monitors

- **Found by:** An independent model tester.
- **Symptom:** Monitors of a process whose migration had timed out reported `node-down`.
- **Cause:** See [the refused migration](bug-refused-migration-breaks-link.md).
- **Fix:** The same.
- **Cost:** None.
- **Test:** `tests/cases/migration/failed_migration_fires_monitors.py`.
