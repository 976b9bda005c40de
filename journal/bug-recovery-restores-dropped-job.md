# A recovery restored a dropped job

- **Found by:** An independent model tester.
- **Symptom:** `(jobs)` listed a dropped job after a machine that had missed the drop joined.
- **Cause:** The adoption looked for the tombstone of the outcome file, but a job's tombstone has another key.
- **Fix:** The adoption and JobStore share the key names. A job's files are adopted only if it is neither dropped nor
  running, and a thunk never is.
- **Cost:** None.
- **Test:** `tests/cases/datasets/recovery_restores_dropped_job.py`.
