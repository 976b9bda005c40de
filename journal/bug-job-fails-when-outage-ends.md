# A job failed just after an outage had ended

- **Found by:** a model tester.
- **Symptom:** It was `failed` for good on a healthy cluster.
- **Cause:** Its runs during the outage counted against the limit of 3.
- **Fix:** See [job-retries.md](job-retries.md).
- **Test:** `job_fails_when_outage_ends`, `JobRetries.InAnOutageLeaveThreeRunsForTheTimeAfterIt`
