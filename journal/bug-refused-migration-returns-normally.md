# `migrate!` returned although a draining node had refused the process

- **Found by:** A model developer, in a review.
- **Symptom:** `migrate!` to a draining node returned, and the process was still on its old node.
- **Cause:** The source answered a refusal as a success.
- **Fix:** It raises a node-down error with the outcome `not-applied`. See [the earlier
  bug](bug-drained-node-accepts-migration.md) for why the node cannot accept the process.
- **Cost:** A program that migrates to a draining node must handle that error.
- **Test:** `tests/cases/migration/refused_migration_returns_normally.py`.
