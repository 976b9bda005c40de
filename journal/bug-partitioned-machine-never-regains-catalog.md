# A machine that was cut off during many puts never regained the catalog

- **Found by:** an independent model tester.
- **Symptom:** As after a pause.
- **Cause:** See bug-paused-node-never-regains-catalog.md.
- **Fix:** The same.
- **Test:** `tests/cases/catalog/partitioned_machine_never_regains_catalog.py`
