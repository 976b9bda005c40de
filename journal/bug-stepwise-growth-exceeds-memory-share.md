# Short tasks that grew in several steps exceeded their share

- **Found by:** a model developer, as the rest of [an earlier bug](bug-short-tasks-exceed-memory-share.md).
- **Symptom:** 600 tasks that each allocated 400 KB, slept for 50 ms and then allocated 4 MB got a limit error.
- **Cause:** `MapThrottle` never suspended a task of over 256 KiB, and hundreds of those had started.
- **Fix:** Tasks have size classes, one per power of two, and each waits for those of higher classes. The largest waiter is woken first.
- **Cost:** A large task can now wait as a small one does. Tasks that meet at a barrier lose 10 s if those that have grown hold half of the free memory.
- **Still open:** Tasks of similar sizes that all block do not wait for each other, because they may be at a barrier. So they can still grow past the share together:
  `tests/cases/tasks/doubling_tasks_exceed_memory_share.py`, an expected failure.
- **Failed attempt:** Waiting for the blocked tasks of the next class too passed that workload, but five doublings from 300 KB failed in one of two runs
  and took 14 s in the other. It would also suspend tasks of nearly equal size on their way to a barrier.
- **Test:** `tests/cases/tasks/stepwise_growth_exceeds_memory_share.py`
