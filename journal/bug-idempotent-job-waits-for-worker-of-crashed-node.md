# An idempotent job with an effect waited for ever for a lost worker

- **Found by:** a model tester.
- **Symptom:** It stayed `running`.
- **Cause:** After an effect, an outside process may answer the job, so the stall check ended.
- **Fix:** Such a job starts again after 20 s of idleness while the node stays down, which `idempotent` allows.
- **Cost:** An idempotent job that has lost a process, and then waits for an outside message for over 20 s, loses its progress. A list of the effects that cannot disclose a pid would avoid that only for some jobs.
- **Test:** `idempotent_job_waits_for_worker_of_crashed_node`
