# A recovery kept the start that its first follower knew

- **Found by:** a model tester, who attacked the fixes of recoveries and restarts. One of those had caused it.
- **Symptom:** A dropped service was served in place of its successor.
- **Cause:** An adopted record was recognized by a comparison of revisions of two clusters.
- **Fix:** [The handler's id counts the changes of its name](recovery-of-service-files.md#starts-and-upgrades), and an adoption writes a key of its own.
- **Test:** `operations/recovery_ignores_start_known_to_later_follower`
