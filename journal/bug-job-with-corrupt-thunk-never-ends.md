# A job with a corrupt thunk waited silently

- **Found by:** an independent model tester.
- **Symptom:** the job stayed `running` with no failure, and `job-result` waited for ever.
- **Cause:** the run retried every read failure without a report.
- **Fix:** after 30 s `job-status` gives the reason and `job-result` raises node-down. The run keeps trying, because a machine with an
  intact replica may return, and `job-cancel!` ends it.
- **Cost:** None.
- **Test:** `tests/cases/tasks/job_with_corrupt_thunk_never_ends.py`.
