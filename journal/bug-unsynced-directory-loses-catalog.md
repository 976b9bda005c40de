# A power loss took the names of etcd's files

- **Found by:** an independent model tester.
- **Symptom:** On a file system that gives no more than POSIX, `member/wal` and `member/snap` were empty after
  a power loss.
- **Cause:** etcd does not sync those directories after it creates its first segment and its database, or
  renames a received one.
- **Fix:** The supervisor syncs both before each save of its state. That precedes the first request and every
  promotion, and repeats about once a second while the log advances.
- **Cost:** Two directory syncs per save.
- **Test:** `tests/cases/catalog/unsynced_directory_loses_catalog.py`
