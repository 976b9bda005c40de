# A client started a service during a restore

- **Found by:** a model tester.
- **Symptom:** The service confirmed a balance without the backup's, and the restore then failed for good.
- **Cause:** The lock was a cached watch, which clients never started.
- **Fix:** [The restore's fence](restore-fence.md).
- **Test:** `operations/service_start_breaks_running_restore`, `RecoveryModel.ClientsSeeAllOfARestoreOrNone`
