# A late follower replaced confirmed states of a service

- **Found by:** a model tester.
- **Symptom:** Calls that the recovered cluster had confirmed vanished at the next load of their shard.
- **Cause:** Every shard file that the catalog lacked was adopted, and the log orders files by number alone.
- **Fix:** [`ServiceAdopter`](recovery-of-service-files.md#adoption).
- **Test:** `services/late_follower_overwrites_service_state`, `RecoveryModel.FollowersOnlyExtendTheLogsOfLiveServices`
