# A remote cell with a large number crashed a server

- **Found by:** An independent model tester.
- **Symptom:** A task read a remote variable that held 1e100 and started a nested map. Its server died.
- **Cause:** A message copies a number into the receiver's heap even if it keeps other data read-only. The replica and the read
  cache kept that pointer as if it were in the shared space.
- **Fix:** The cached reads are deleted: see [migration_causes_stale_cell_read](bug-migration-causes-stale-cell-read.md), also for
  the cost.
- **Test:** The case `remote_cell_number_crashes_server` in `tests/cases`.
