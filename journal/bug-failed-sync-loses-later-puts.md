# Puts after one failed sync were lost in a power loss

- **Found by:** an independent model tester.
- **Symptom:** One `fdatasync` of the only voter's log failed with EIO. Puts that were confirmed seconds later
  were gone after a power loss.
- **Cause:** etcd exits at a failed sync and was restarted on the same files. Linux marks the unwritten pages
  clean, so etcd read them from the cache and appended after a gap on the disk.
- **Fix:** Before a run that does not follow a clean stop, the supervisor writes the log, the snapshots and
  the first block of the database again, and syncs them (`rewrite_etcd_files`).
- **Cost:** A restart after a crash writes up to 128 MB.
- **Test:** `tests/cases/catalog/failed_sync_loses_later_puts.py`
