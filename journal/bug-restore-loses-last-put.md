# `cluster recover` discarded the end of the log

- **Found by:** an independent model tester.
- **Symptom:** A put that had returned just before all machines stopped was missing after the recovery.
- **Cause:** A member learns that an entry has committed after the writer does, and syncs that only with the
  next entry. The recovery applied only the entries known to be committed.
- **Fix:** The recovery copies etcd's files, appends a hard state that commits the whole log
  (`log_segment.cpp`), and replays the copy. `--force-new-cluster` was no option: it drops the same entries.
- **Cost:** Space for one more copy of etcd's files. A transaction that had failed as unknown may be applied.
- **Test:** `tests/cases/catalog/restore_loses_last_put.py`,
  `SupervisorTest.ForcedRecoveryKeepsTheLastTransactionOfEachMember`
