# A backup left directories unsynced

- **Found by:** a model tester, in the code.
- **Symptom:** After a power loss on its disk, a backup that had succeeded could be missing, or lack a file.
- **Cause:** New ancestors of its directory were not synced. Nor was the name of a file that a killed backup had renamed, and the next one reused.
- **Fix:** A backup syncs its directories and their ancestors first. It also accepts the root of a new file system, and an unreadable parent.
- **Test:** `backup_syncs_its_directories`, `repeated_backup_trusts_unsynced_file_name` and `backup_refuses_root_of_new_volume` in `tests/cases/operations`
