# A replaced disk delayed the failure of jobs

- **Found by:** a model tester.
- **Symptom:** With every server running, a job that raised node-down was tried 10 times over 5 minutes instead of 3 times.
- **Cause:** The former store counted as a server that is down, until it was decommissioned.
- **Fix:** It does not count once another store runs one of its servers. If those were drained, it does not count once it is lost and another store has its label.
- **Cost:** One listing per store before such a job starts again.
- **Test:** `tests/cases/tasks/replaced_disk_delays_job_failure.py`
