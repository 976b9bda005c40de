# A failed backup filled its disk for good

- **Found by:** a model tester.
- **Symptom:** Every later backup failed with ENOSPC, however small.
- **Cause:** Unlisted files were removed only after a success.
- **Fix:** A backup first removes what neither the previous manifest nor its own lists. So it still reuses the files of an interrupted one. If the previous manifest is unreadable, nothing is removed until the end.
- **Test:** `operations/failed_backup_fills_its_disk_for_good`
