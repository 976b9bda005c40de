# A job failed in its first run after the exit of a link

- **Found by:** a model tester.
- **Symptom:** A partition between two other servers failed a job without effects.
- **Cause:** The reason `node-down` names no node, and the empty name counted as a stopped node that the run had not used.
- **Fix:** See [job-retries.md](job-retries.md).
- **Test:** `job_is_not_rerun_after_link_exit_in_task`
