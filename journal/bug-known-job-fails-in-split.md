# A job without effects failed for good in a split

- **Found by:** an independent model tester.
- **Symptom:** a job over datasets was `failed` after all five machines had been split for 12 s.
- **Cause:** the run committed the dataset's node-down error as its outcome.
- **Fix:** a run that may be repeated and ends with a node-down error from a dataset, the catalog or a partition starts again: when the
  servers have returned, or after a delay that doubles, at most 10 times (3 if no server is down).
- **Cost:** a job whose dataset is really lost fails after up to 5 minutes instead of at once, and repeats its work meanwhile.
- **Test:** `tests/cases/tasks/known_job_fails_in_split.py`.
