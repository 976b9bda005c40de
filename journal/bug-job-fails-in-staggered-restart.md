# A job failed when the machines restarted at different times

- **Found by:** an independent model tester.
- **Symptom:** a job was taken over once a quorum was up, and failed for good on datasets whose machines started 10 s later.
- **Cause:** the run committed the dataset's node-down error as its outcome.
- **Fix:** see [bug-known-job-fails-in-split.md](bug-known-job-fails-in-split.md). A registered store without a reachable server counts as a
  server that is down.
- **Cost:** None.
- **Test:** `tests/cases/tasks/job_fails_in_staggered_restart.py`.
