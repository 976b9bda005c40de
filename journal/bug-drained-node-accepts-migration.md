# A drained node accepted migrations

- **Found by:** An independent model tester.
- **Symptom:** Daemons that migrated among `(nodes)` died with a node whose drain had succeeded.
- **Cause:** A draining node refused only evictions, and moved other arrivals away up to 250 ms later.
- **Fix:** It refuses every process. `migrate!` returns as if the process had arrived and been moved back, because an
  error would end programs that ran through a drain before.
- **Cost:** None.
- **Test:** `tests/cases/migration/drained_node_accepts_migration.py`.
