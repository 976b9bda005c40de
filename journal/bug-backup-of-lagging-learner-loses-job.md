# The backup of a drained learner lacked confirmed changes

- **Found by:** an independent model tester.
- **Symptom:** With the learner's etcd stalled, the drain succeeded, and the restored data had no job and a
  dropped dataset.
- **Cause:** The drain checked only that leadership had moved.
- **Fix:** The gateway reads the catalog's revision when the drain begins, and the store is settled only once
  its own etcd has applied that revision.
- **Cost:** A member cannot be drained without a quorum.
- **Test:** `tests/cases/catalog/backup_of_lagging_learner_loses_job.py`
