# A job that was making progress started again

- **Found by:** a model tester.
- **Symptom:** After the failure of a node that it no longer needed, a job lost its progress, and its later runs raised in `spawn`.
- **Cause:** The check for a lost worker accepted any process of the job in any `recv`, and read only the job's node.
- **Fix:** `JobStallDetector` requires that every process of the job, on every node, waits without a timeout in consecutive checks.
- **Cost:** After a loss, a job whose local processes are idle sends one request a second to every server.
- **Tests:** `job_restarts_*.py` and `job_keeps_progress_after_pause_of_worker.py` in `tests/cases/tasks`
