# A job that started just after a crash was not rerun

- **Found by:** a model tester.
- **Symptom:** A job without effects that used each of `(nodes)` failed in its first run.
- **Cause:** The run recorded the reachable servers, which omit a silent one that `(nodes)` still lists.
- **Fix:** It records the servers of `(nodes)`.
- **Cost:** Such a job fails after about 5 minutes if the server never returns.
- **Test:** `tests/cases/tasks/job_started_during_failure_is_not_rerun.py`
