# A job failed after a brief cut-off

- **Found by:** an independent model tester.
- **Symptom:** a job that waited in `job-result` was `failed` after its node had been cut off for 4.2 s, but survived 12 s.
- **Cause:** the catalog request failed before any takeover, and the run committed that error.
- **Fix:** see [bug-known-job-fails-in-split.md](bug-known-job-fails-in-split.md).
- **Cost:** None.
- **Test:** `tests/cases/tasks/job_fails_after_brief_cutoff.py`.
