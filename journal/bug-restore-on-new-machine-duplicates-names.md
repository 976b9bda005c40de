# A restore on a new machine duplicated node names

- **Found by:** an independent model tester.
- **Symptom:** The original first machine could not follow a backup that was recovered on a new machine.
- **Cause:** Both machines had the default names.
- **Fix:** That of `bug-follower-of-restored-copy-has-live-name.md`: a follower whose default name is live takes the host's prefix.
- **Test:** `tests/cases/catalog/restore_on_new_machine_duplicates_names.py`
