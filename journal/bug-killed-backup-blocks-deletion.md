# A killed backup blocked deletions for over two minutes

- **Found by:** a model tester.
- **Symptom:** 165 s with 12,000 files, and a minute more for each 15,000.
- **Cause:** Ending its hold took three sweeps, and deleting a fourth. Sweeps are further apart on a store with more files.
- **Fix:** Holds are checked every 30 s, apart from sweeps, and the end of the last starts a sweep.
- **Test:** `operations/killed_backup_blocks_deletion_past_two_minutes`
