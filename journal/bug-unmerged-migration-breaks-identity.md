# After a migration, a reference was not `eq?` to an unchanged cell's content

- **Found by:** A model tester.
- **Symptom:** A process read a shared list of 100 atomic `cons` stores. After it migrated, or after the cell's home was drained,
  `eq?` and `memq` with a new read gave `#f`.
- **Cause:** Since 1101528d a migration sent the original segments, while the reply to a remote read still merged them into a copy.
- **Fix:** That commit is reverted, so every encoding merges in the same way.
- **Cost:** [The bug that it fixed](bug-drain-breaks-identity-in-long-cell-list.md) needed another fix.
- **Test:** The cases `migration_breaks_identity_with_home_cell` and `drain_breaks_identity_for_remote_reader`.
