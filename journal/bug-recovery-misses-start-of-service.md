# A recovery lost a service whose start the catalog had missed

- **Found by:** a model reviewer, from the manual.
- **Symptom:** The service did not exist, or had its former handler, although a follower had all of its files.
- **Cause:** The markers have only files, and a service's record is none.
- **Fix:** [A handler's file names its service](recovery-of-service-files.md#starts-and-upgrades), so its marker repeats the start or upgrade.
- **Test:** `RecoveryModel.FollowersOnlyExtendTheLogsOfLiveServices`
