# A second recovery replaced a service by a dropped one

- **Found by:** a model tester, who attacked the fixes of recoveries and restarts. One of those had caused it.
- **Symptom:** The live service's states were deleted.
- **Cause:** Starts and upgrades were ordered by revision, and a recovered catalog repeats revisions.
- **Fix:** [The handler's id counts the changes of its name](recovery-of-service-files.md#starts-and-upgrades).
- **Test:** `operations/second_recovery_replaces_service_by_dropped_one`
