# A job began its effect while its node was stopping

- **Found by:** An independent model tester.
- **Symptom:** SIGTERM on the only server failed a job that reached its first effect within the next second.
- **Cause:** The node checked once that no job had a claim, and then took up to a second to stop, in which a job could still get one.
- **Fix:** That check, under the same lock, withholds all further claims. The job waits at its effect and is rerun after the restart.
- **Cost:** None.
- **Test:** `tests/cases/tasks/job_begins_effect_after_sigterm_drain.py`
