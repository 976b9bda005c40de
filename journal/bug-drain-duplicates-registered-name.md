# A drain left a name on two nodes

- **Found by:** An independent model tester.
- **Symptom:** A process returned to the draining node while its name was moving, and two nodes then had the name.
- **Cause:** The draining node [accepted the migration](bug-drained-node-accepts-migration.md), and kept the name of
  what was now a local process.
- **Fix:** A draining node refuses every migration.
- **Cost:** None.
- **Test:** `tests/cases/migration/drain_duplicates_registered_name.py`.
