# A wide map of large tasks exceeded its share

- **Found by:** an independent model tester.
- **Symptom:** 100 tasks that each began by allocating 1/8 of the share failed on two workers.
- **Cause:** 8 tasks per worker were started before any was charged, and all were time-sliced.
- **Fix:** see [bug-short-tasks-exceed-memory-share.md](bug-short-tasks-exceed-memory-share.md).
- **Cost:** None.
- **Test:** `tests/cases/tasks/wide_map_of_large_tasks_fails.py`.
