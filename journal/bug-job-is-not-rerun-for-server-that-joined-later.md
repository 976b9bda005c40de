# A job was not rerun for a server that had joined during its run

- **Found by:** a model tester.
- **Symptom:** It failed in its first run when that server restarted.
- **Cause:** Only the servers at the start of the run counted.
- **Fix:** See [job-retries.md](job-retries.md).
- **Test:** `job_is_not_rerun_for_server_that_joined_later`
