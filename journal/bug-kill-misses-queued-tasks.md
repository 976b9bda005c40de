# alate kill missed queued tasks

- **Found by:** an independent model tester.
- **Symptom:** a killed daemon's 3,000 `async` tasks kept starting.
- **Cause:** only existing processes were killed.
- **Fix:** each server also cancels the matching task groups that it has submitted.
- **Cost:** None.
- **Test:** `tests/cases/tasks/kill_misses_queued_tasks.py`.
