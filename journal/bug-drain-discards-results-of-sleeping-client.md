# A drain discarded a sleeping client's results

- **Found by:** an independent model tester.
- **Symptom:** `alate drain` exited with 0, and after the node was stopped `await` raised node-down for a finished task.
- **Cause:** the drain counted neither kept results nor the running attempts of an unreachable client.
- **Fix:** it counts both.
- **Cost:** a client that vanishes with such a task delays a drain for up to 6 minutes.
- **Test:** `tests/cases/tasks/drain_discards_results_of_sleeping_client.py`.
