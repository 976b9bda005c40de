# A recovery adopted the deleted files of a service

- **Found by:** a model tester.
- **Symptom:** Every backup and decommission then waited for files without replicas.
- **Cause:** Those files have no tombstones, so stale markers were committed again.
- **Fix:** [`ServiceAdopter`](recovery-of-service-files.md#adoption).
- **Test:** `operations/recovery_adopts_deleted_service_files`, `RecoveryModel.FollowersOnlyExtendTheLogsOfLiveServices`
