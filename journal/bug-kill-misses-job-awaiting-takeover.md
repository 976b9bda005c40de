# alate kill missed a job that awaited a takeover

- **Found by:** an independent model tester.
- **Symptom:** right after a restart it exited with 0, and the job then started again.
- **Cause:** it killed only processes.
- **Fix:** it also cancels the matching jobs in the catalog.
- **Cost:** without a quorum it still kills the processes, but exits with 1.
- **Test:** `tests/cases/tasks/kill_misses_job_awaiting_takeover.py`.
