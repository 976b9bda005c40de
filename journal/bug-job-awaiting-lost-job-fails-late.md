# A job that awaited a lost job was rerun for minutes

- **Found by:** a model tester.
- **Symptom:** It stayed `running`, although the outcome of the other job was final.
- **Cause:** The error of a lost job names its node, so the waiting job waited for that node.
- **Fix:** That error starts no wait for the node.
- **Cost:** None.
- **Test:** `tests/cases/tasks/job_awaiting_lost_job_fails_late.py`
