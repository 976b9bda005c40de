# alate kill --job killed a second job

- **Found by:** an independent model tester.
- **Symptom:** `--job eod` cancelled both `eod` and another user's `"eod"`.
- **Cause:** each server matched the name with and without quotes.
- **Fix:** the command adds quotes only if no job has the bare name, and servers match exactly.
- **Cost:** None.
- **Test:** `tests/cases/tasks/kill_job_matches_other_job.py`.
