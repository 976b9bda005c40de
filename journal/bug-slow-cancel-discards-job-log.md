# A slow cancellation discarded a job's log

- **Found by:** an independent model tester.
- **Symptom:** `job-log` was empty after a cancellation during which another server paused for 2.4 s.
- **Cause:** after 2 s the canceller committed its own outcome, with no log, although the runner was storing one.
- **Fix:** it keeps asking a runner that answers, for up to 20 s.
- **Cost:** `job-cancel!` can take that long while the log cannot be stored.
- **Test:** `tests/cases/tasks/slow_cancel_discards_job_log.py`.
