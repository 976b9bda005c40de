# Jobs of an interrupted restore ran without their services

- **Found by:** a model tester.
- **Symptom:** They failed for good with "there is no service named".
- **Cause:** Takeovers ignored the lock, and jobs are restored before services.
- **Fix:** [The restore's fence](restore-fence.md).
- **Test:** `operations/interrupted_restore_fails_idempotent_jobs`
