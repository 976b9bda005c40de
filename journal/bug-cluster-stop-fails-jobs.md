# Stopping the machines in turn failed jobs without effects

- **Found by:** a model tester.
- **Symptom:** A job with a pinned task or a cell on the first machine to stop was `failed` after the restart.
- **Cause:** In a first run, an error that names a stopped node was final.
- **Fix:** The job also starts again if that node was running when the run began.
- **Cost:** A job that names a node that never returns fails after about 5 minutes instead of at once.
- **Test:** `tests/cases/tasks/cluster_stop_fails_jobs_without_effects.py`
