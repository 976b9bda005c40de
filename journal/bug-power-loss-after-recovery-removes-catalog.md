# A power loss removed a recovered catalog

- **Found by:** a model tester.
- **Symptom:** `DIR/data/etcd` was empty, on a file system that keeps only synced names.
- **Cause:** `etcdctl snapshot restore` does not sync the directories that it creates, and the supervisor synced only the two that hold files.
- **Fix:** It syncs all four, at a recovery and at each start, so that also covers a recovery by an earlier release.
- **Test:** `operations/power_loss_after_recovery_removes_catalog`
