# The map throttle suspended a task that larger tasks had called

- **Found by:** a model tester, as a regression of [an earlier fix](bug-stepwise-growth-exceeds-memory-share.md).
- **Symptom:** Calls from tasks of 19 MB to a sibling of 800 KB timed out, although all fitted in the share.
- **Cause:** The sibling waited for the higher size classes for 10 s, even if all of their tasks were blocked.
- **Fix:** A task of over 256 KiB waits only while larger ones keep every worker busy, and never while it has a new message.
- **Cost:** Tasks of over 256 KiB that block after each step of growth, or receive a message between two steps, can again exceed the share together.
- **Unchanged:** A task of under 256 KiB still waits for up to 10 s, also if it has been called. So can a larger one that is preempted while it handles a call on a busy node.
- **Test:** `tests/cases/tasks/throttle_stalls_task_that_larger_tasks_await.py` and `throttle_stalls_called_task_on_busy_node.py`
