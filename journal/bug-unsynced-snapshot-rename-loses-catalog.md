# A power loss undid the rename of a received database

- **Found by:** an independent model tester.
- **Symptom:** A voter that had got its catalog as a snapshot had its empty database again after a power loss,
  and etcd could not start.
- **Cause:** See bug-unsynced-directory-loses-catalog.md.
- **Fix:** The same.
- **Test:** `tests/cases/catalog/unsynced_snapshot_rename_loses_catalog.py`
