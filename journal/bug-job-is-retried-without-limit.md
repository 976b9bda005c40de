# A job was retried without limit

- **Found by:** a model tester.
- **Symptom:** During a long outage it started again every 16 s.
- **Cause:** The verification of the record, every 10 s, replaced the incremented count.
- **Fix:** See [job-retries.md](job-retries.md).
- **Test:** `job_is_retried_without_limit`, `JobRetries.EndAfterTenRunsInAnOutage`
