# A recovery locked a restored cluster for good

- **Found by:** a model tester, who attacked the fixes of recoveries and restarts.
- **Symptom:** The recovered log ended within the restore. Another run refused the records that followers had adopted.
- **Cause:** The restore took any existing record for a conflict, although only a recovery can write under its lock.
- **Fix:** It skips those records, and a running job whose outcome exists. A dataset that was dropped after the restore returns, as after any recovery that misses a drop.
- **Test:** `operations/recovery_revives_lock_of_completed_restore`
