# Services waited for a disk that had been replaced before a recovery

- **Found by:** a model tester, who attacked the fixes of recoveries and restarts. One of those had caused it.
- **Symptom:** The error named a machine that was running.
- **Cause:** A follower replaced another store of its label only if that was recorded as lost, which takes a minute.
- **Fix:** It also replaces one that has had a server of the same name, since the two cannot have run together.
- **Test:** `operations/recovery_waits_for_disk_that_was_replaced`
