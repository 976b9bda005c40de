# A backup during a recovery had stale services

- **Found by:** a model tester.
- **Symptom:** It exited with 0, and its restore served states that the cluster itself had refused.
- **Cause:** It did not ask which machines had yet to follow.
- **Fix:** A backup that has a service or a running job waits for them, and then fails with their names. One of datasets alone still works.
- **Test:** `operations/backup_before_followers_has_stale_service`
- **Two wrong versions:** A client did not read the catalog's history, because it has no disk. And the record of a dropped service counted, which failed `recovery_adopts_deleted_service_files`.
