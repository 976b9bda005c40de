# A remote cell with a large number read as garbage

- **Found by:** An independent model tester.
- **Symptom:** A loop that read a remote bignum or boxed float got wrong sums.
- **Cause:** A message copies a number into the receiver's heap even if it keeps other data read-only. The replica and the read
  cache kept that pointer as if it were in the shared space.
- **Fix:** The cached reads are deleted: see [migration_causes_stale_cell_read](bug-migration-causes-stale-cell-read.md), also for
  the cost.
- **Test:** The case `remote_cell_number_corrupted` in `tests/cases`.
