# A learner deleted merged files before its log had the merge

- **Found by:** a model tester.
- **Symptom:** After a crash of both machines and a recovery on the learner, whole shards never loaded. A job could lose its thunk.
- **Cause:** The store deleted a replica as soon as the voter's watch reported its release.
- **Fix:** [`ReplicaDeleter`](recovery-of-service-files.md#deletion) waits for the markers and the second disk.
- **Test:** `services/learner_deletes_shard_files_before_its_log_has_merge`, `RecoveryModel.LaggingSecondMachineKeepsConfirmedCalls`
