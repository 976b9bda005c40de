# Restore on new machine duplicates names

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: The documented restore works with default node names if the recovered copy is on a new machine
  and the cluster's original first machine follows it. The control recovers in the original DIR.
- **Cause:** Both machines have the default names.
- **Fix:** none yet.
- **Test:** `tests/cases/catalog/restore_on_new_machine_duplicates_names.py`, an expected failure.
