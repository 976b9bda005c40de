# The tasks of a map outlived a crashed caller

- **Found by:** an independent model tester.
- **Symptom:** tasks that had begun an effect ran on, and nothing could await or cancel them.
- **Cause:** the executor forgot a permitted attempt at the end of the epoch.
- **Fix:** it keeps the attempts of a map, and fences them when the caller has exited or been unreachable for 5 minutes. A caller that fails
  a map fences its unfinished tasks.
- **Cost:** the effects of such a task may be cut short, as by any cancellation.
- **Test:** `tests/cases/tasks/map_outlives_crashed_caller.py`.
