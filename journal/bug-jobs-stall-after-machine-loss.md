# Buffered log output stalled a user's jobs

- **Found by:** An independent model tester.
- **Symptom:** After a job's machine was lost, no job of that user finished for 5 minutes.
- **Cause:** Results waited, with their charge, for a console backlog to the lost node.
- **Fix:** Output for a job's log [has no backlog](bug-job-log-loses-child-output.md), and a result waits only for
  output to a client.
- **Cost:** None.
- **Test:** `tests/cases/output/jobs_stall_after_machine_loss.py`.
