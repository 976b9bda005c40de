# New jobs prolonged a SIGTERM without end

- **Found by:** a model tester.
- **Symptom:** The only machine never exited while a client submitted jobs with effects.
- **Cause:** Each new job could begin its effect during the wait for the previous one.
- **Fix:** No repeatable job begins an effect once its node has received SIGTERM. Before, that held only from the end of the drain.
- **Cost:** Such a job runs again after the restart, where it might have finished before it.
- **Test:** `new_jobs_prolong_sigterm_without_end`
