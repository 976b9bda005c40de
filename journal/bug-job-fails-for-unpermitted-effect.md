# A job failed for an effect that was never permitted

- **Found by:** a model tester.
- **Symptom:** Without a quorum, the node of a task that waited for its first effect failed, and the job failed with "had begun an outside effect".
- **Cause:** A task counted as claimed from its request, although its parent's claim was pending.
- **Fix:** A lost attempt gives up its claim while that is so.
- **Cost:** None.
- **Test:** `tests/cases/tasks/job_fails_for_unpermitted_effect.py`
