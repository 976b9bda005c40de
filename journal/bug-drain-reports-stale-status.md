# A drain of several nodes reported a stale status

- **Found by:** An independent model tester.
- **Symptom:** `alate drain` exited with 0 although a task with an effect had since begun on a node that had been empty.
- **Cause:** The command never asked a node again once its status was final.
- **Fix:** It asks every node in each round, and ends after a round in which all are final.
- **Cost:** None.
- **Test:** `tests/cases/migration/drain_reports_stale_status.py`.
