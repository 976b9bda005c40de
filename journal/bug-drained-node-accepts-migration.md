# A drained node accepted migrations

- **Found by:** An independent model tester.
- **Symptom:** Daemons that migrated among `(nodes)` died with a node whose drain had succeeded.
- **Cause:** A draining node refused only evictions, and moved other arrivals away up to 250 ms later.
- **Fix:** It refuses every process. `migrate!` raises a node-down error with the outcome `not-applied`.
- **Failed attempt:** Returning normally, as if the drain had moved the process back, reported a move that never happened.
- **Cost:** A program that migrates to a draining node must handle that error, as it must for a stopped node.
- **Test:** `drained_node_accepts_migration.py` and `refused_migration_returns_normally.py` in `tests/cases/migration/`.
