# An incomplete restore answered from a part of the data

- **Found by:** a model tester.
- **Symptom:** `datasets` listed 12 of 2,000 names, `dataset-latest` was old, a backup exited with 0, and a retirement succeeded.
- **Cause:** Only additions tested the lock.
- **Fix:** [The restore's fence](restore-fence.md).
- **Test:** `operations/incomplete_restore_answers_from_part_of_data`, `RecoveryModel.ClientsSeeAllOfARestoreOrNone`
