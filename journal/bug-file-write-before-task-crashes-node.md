# A file write before a task crashed its node

- **Found by:** Its author and a model tester, before any release. The fix for hung files caused it.
- **Symptom:** SIGSEGV in a loop that writes to a file and starts a task.
- **Cause:** A flush thread and a flushing process could erase the same element of the set of pinned ports.
- **Fix:** Each erases one element that it finds.
- **Cost:** None.
- **Failed attempts:** None.
- **Test:** `tests/cases/output/file_write_before_task_crashes_node.py`, also under sanitizers.
