# Drains used up a job's retries

- **Found by:** an independent model tester.
- **Symptom:** After nine drains, a job without effects failed at its first node-down error.
- **Cause:** The limit was compared with `run_number`, which counts every run.
- **Fix:** The record has a `retry_count` of the runs that ended with a node-down error.
- **Cost:** One optional trailing field in a job's record. Earlier records read as zero.
- **Test:** `tests/cases/tasks/drains_exhaust_job_retries.py`
