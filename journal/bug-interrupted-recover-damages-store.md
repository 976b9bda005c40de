# An interrupted `cluster recover` damaged the store

- **Found by:** an independent model tester.
- **Symptom:** After Ctrl-C the store kept its id, and no longer voted.
- **Cause:** The replay ran on the sealed files, so their digest changed.
- **Fix:** It runs on a copy. See bug-restore-loses-last-put.md.
- **Test:** `tests/cases/catalog/interrupted_recover_damages_store.py`
