# Drains exhaust job retries

- **Found by:** an independent model tester.
- **Symptom:** this does not hold: A job without effects is "tried 10 times over about 5 minutes" while servers are down, also if
  drains have moved it before, as in rolling restarts. The control omits the drains.
- **Cause:** Drains count as retries.
- **Fix:** none yet.
- **Test:** `tests/cases/tasks/drains_exhaust_job_retries.py`, an expected failure.
