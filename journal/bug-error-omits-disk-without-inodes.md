# A disk without a free inode was not reported as full

- **Found by:** an independent model tester.
- **Symptom:** The catalog could not start, and the error said only "no quorum or is overloaded".
- **Cause:** `StoreDirectory::is_disk_full` measured only bytes.
- **Fix:** It also counts inodes.
- **Cost:** None.
- **Test:** `tests/cases/catalog/error_omits_disk_without_inodes.py`
