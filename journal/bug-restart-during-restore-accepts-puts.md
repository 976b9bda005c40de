# A server accepted puts just after a restart during a restore

- **Found by:** a model tester.
- **Symptom:** Retired names got a second value.
- **Cause:** The cache of the lock was empty until its first listing had ended.
- **Fix:** [The restore's fence](restore-fence.md).
- **Test:** `operations/restart_during_restore_accepts_puts`
