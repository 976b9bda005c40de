# A drain ignored an unacknowledged result

- **Found by:** an independent model tester.
- **Symptom:** a task's result was lost when its node was switched off right after a drain, during a brief outage of the link to the client.
- **Cause:** the drain counted unsent results, but not sent ones without an acknowledgement.
- **Fix:** it counts both.
- **Cost:** None.
- **Test:** `tests/cases/tasks/drain_ignores_unacknowledged_result.py`.
