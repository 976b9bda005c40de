# A learner that restarted after a crash deleted the only second replica of the catalog

- **Found by:** a model tester.
- **Symptom:** If the voter was lost just then, `cluster recover` exited with "has no replica of the catalog".
- **Cause:** The supervisor deleted etcd's files as soon as the member's removal had committed.
- **Fix:** A spare deletes them only once the leader has no change left to make. A store that is added again renames them to `etcd.former`,
  which a recovery uses until the new member has caught up.
- **Cost:** Disk space for two replicas during a replacement.
- **Limit:** See `bug-learner-with-little-space-cannot-recover.md`.
- **Test:** `tests/cases/catalog/wiped_learner_cannot_recover.py`
